# Bug 487: a new leader renewed a stalled setpoint ahead of a fuel cut

**Found by** a model that tested the core.

**How it showed.** The sensors were paused, a setpoint and a fuel cut were open, and the leader was killed 1.1 s later. The cut waited 3.2 s.

**Cause.** The journal shows a stall only by a lapsed binding, and this setpoint was never bound. The new leader gave it a whole validity before the channels' next report arrived.

**Fix.** If another actuator's command waits, a new leader's first version lasts only until its next renewal can have arrived, and 5 frames. That keeps the invariant of [bug 433](bug-433-command-ahead-of-fuel-cut-given-up.md).

**Rejected, by reasoning.** Postponing the first renewal fails if the version lapses meanwhile, since the channels report only an eligible command.

**Test.** `p3_new_leader_gives_a_stalled_setpoint_no_full_validity…`. In `failover_renews_stalled_setpoint` the cut now waits 1.88 to 2.02 s, with the failover. It can wait until 0.6 s after a later takeover.

**Cost.** An actuator that stalls just as a leader takes over has the rest of the last version's validity, and at least 0.38 s.
