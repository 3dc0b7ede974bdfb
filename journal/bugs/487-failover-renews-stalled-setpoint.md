# Bug 487: a new leader renews a stalled setpoint ahead of a fuel cut (open)

**Found by** a model that tested the core.

**How it shows.** The sensors are paused, a setpoint and a fuel cut are open, and the leader is killed 1.1 s later. The cut waits 3.2 s.

**Cause.** The journal shows a stall only by a lapsed binding, and this setpoint was never bound. The new leader gives it a whole validity before the channels' next report arrives.

**Reverted fix.** If another actuator's command waited, a new leader's first version lasted only until its next renewal. The cut then waited 1.88 to 2.02 s. But a model that attacked the fix lost a healthy actuator's command behind a dead one in 4 of 4 runs,
at a round trip of 0.6 s (`failover_drops_healthy_actuator_command`). A new leader has not yet measured the round trip, so that version and its probe's timeout were probably both too short. A lost command is worse than the delay.

**Rejected, by reasoning.** Postponing the first renewal fails if the version lapses meanwhile, since the channels report only an eligible command.

**Expected failures.** `p3_new_leader_gives_a_stalled_setpoint_no_full_validity…` and `failover_renews_stalled_setpoint`.
