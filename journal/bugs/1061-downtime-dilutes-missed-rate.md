# Bug 1061: downtime dilutes the missed rate

**Found by** an independent test of b92710e: after a stop of 30 s, `check` printed 22,697 per million for 75,000.

**Cause.** The rate's denominator and `frames.safe_state` included the unchecked frames.

**Fix.** Neither does.

**Test.** `unrecorded_frames_count_neither_in_the_missed_rate_nor_as_safe`.
