# Bug 380: mavlink fuel cut retry never succeeds

**Found by** a model that tested MAVLink. Script: `mavlink_fuel_cut_retry_never_succeeds`.

**How it shows.** An unsigned MAVLink program runs once for each command, and its first replica restarts after a rejection. Its retries, also of a fuel cut, are rejected until it pauses for 6 s.

**Cause,** by reading. A regression of the fixes for bugs 305 to 308: each run's first frame is taken for the previous run's delayed one, which renews the window.

**Fix.** A rejection binds a possible next run's frames only until the window of the first rejection ends. It binds no fuel cut from a new address. A replica
that took a cut for a copy takes the second one as its retry. See [the rules](../decisions/mavlink-repeat-rules.md).

**Tests.** `rejected_retransmission_does_not_block_the_next_runs_fuel_cut`, `rejections_of_next_runs_do_not_renew_the_window`,
`retry_of_a_fuel_cut_that_was_taken_for_a_copy_is_new`.
