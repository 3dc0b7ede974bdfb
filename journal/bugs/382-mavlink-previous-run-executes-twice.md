# Bug 382: mavlink previous run executes twice

**Found by** a model that tested MAVLink. Script: `mavlink_previous_run_executes_twice`.

**How it shows.** An unsigned `COMMAND_INT` retransmission is delayed past the next run's re-arm or setpoint, across a change of replica. It executes again.

**Cause,** by reading. An unknown start of the link, or an equal address, counts as the same run.

**Fix.** Each link records when its sequence numbers started again, and numbers on both sides of that are not compared. A call from another address separates two
unmarked frames only if the later frame's own link has carried it. See [the rules](../decisions/mavlink-repeat-rules.md). If loss hides the restart, it is
[bug 402](402-mavlink-stale-frame-equals-new-request.md).

**Test.** `next_runs_rearm_does_not_make_a_retransmission_new`. On e265c804 the script fails with `--fixed-port` and `--third-replica`. Without them it already passed.

**Cost.** MAVSDK's or a `COMMAND_INT`'s A, B, A is rejected for up to 5 s if A's link has lost B. So is an equal release in a next run on a fixed port.
