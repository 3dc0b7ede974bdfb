# Bug 530: working actuators were `faulty` when the controllers returned after a failover

**Found by** a model that tested the core under faults. Both controllers were paused for 31 s, and the leader changed meanwhile. The aircraft then flew with a new critical alert for up to 6.8 s
(`controller_return_after_failover_marks_actuators_faulty`).

**Cause.** An actuator hears a controller only at its clock rounds, up to 8 s apart. The gateway allows for that after a controller's return, but a new leader had not seen it leave.

**Fix.** A process that is first heard 0.5 s after the others counts as returned. That misses a return just before the failover, so the stale report is also ended at its source: a controller that an actuator's heartbeat
names as silent probes all its peers.

**Test.** `controllers_that_resume_around_a_start_of_the_gateway_make_no_process_faulty`.

**Cost.** While an actuator can't hear a controller that hears it, that controller sends one probe to each peer for each heartbeat.
