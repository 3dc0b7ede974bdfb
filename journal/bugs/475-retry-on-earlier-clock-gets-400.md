# Bug 475: after a start on an earlier clock, the retry of an executed release got 400

**Found by** a model that tested the operator's tools, after a restore on a clock that was 60 s behind.

**Cause.** `issued_at_ms` was validated before the ID was looked up, although it is no part of the body's comparison.

**Fix.** A stored command is exempt, as it already was from the law's range. The first version missed an ID behind a gap, as a model that tested it showed (`retry_in_gap_on_earlier_clock_gets_400`),
and accepted a time beyond the described `int64`.

**Test.** `issue_time_in_the_future_is_an_error_only_for_a_new_command`. Script: `retry_on_earlier_clock_gets_400`.

**Cost.** While the journal may lack the ID, such a request gets 503 before it gets 400.
