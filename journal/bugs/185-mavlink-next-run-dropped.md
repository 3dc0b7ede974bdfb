# Bug 185: a setpoint of a program's next run was dropped

**Found by** a model that tested the fixes of the clients. The fix of bug 58 caused it.

**Cause.** Its sequence number lay between two of the first run's, as that of a retransmission on a slow link does.

**Fix.** That rule applies only to another link that existed before the later call.

**Test.** `next_run_of_a_program_is_not_taken_for_delayed_frames`. Script: `mavlink_next_run_dropped`.
