# Bug 306: a MAVLink command was dropped after its sender's previous one went to another replica

**Found by** a model that tested the fix of [bug 210](210-copy-on-slower-link.md), which caused it. Of A, B, A with B at another replica, the second A got no
reply. So it was for release, re-arm, release, and for MAVSDK after the loss of a replica.

**Cause.** Sequence numbers were compared only if the log had taken two of the frames from one link. But the log has each frame from
whichever link was fastest. The simulation missed it, since each of its links has a constant delay and carries every frame.

**Fix.** A frame is also later than a call that its own link has carried before it. Two frames count as one run's if they have one source
address, or if the later one's link was already up. A frame that is in doubt, and ahead of the later call, is rejected and not dropped.

**Test.** `equal_request_is_new_after_a_call_at_another_replica`. Scripts: `mavlink_command_after_replica_change_dropped`, with `--release`,
and `mavsdk_setpoint_dropped_after_replica_loss`.

**Failed attempt.** An earlier run's slow link is also up already, so its late frame made a retransmission new (simulation seed 16397). Two addresses
at one replica now count as two runs: `call_of_another_run_does_not_make_a_retransmission_new`.

**Cost.** One more time in the log for each call.
