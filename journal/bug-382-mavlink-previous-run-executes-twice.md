# Bug 382: mavlink previous run executes twice

**Found by** a model that tested MAVLink. This bug is **open**, and has a fix left to try. Script: `mavlink_previous_run_executes_twice`.

**How it shows.** An unsigned `COMMAND_INT` retransmission is delayed past the next run's re-arm or setpoint, across a change of replica. It executes again.

**Cause,** by reading. An unknown start of the link, or an equal address, counts as the same run.
