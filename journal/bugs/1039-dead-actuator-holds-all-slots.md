# A dead actuator's commands hold every slot of the setpoints

**Found by.** An independent test of b92710e.

**Effect.** With 64 open commands of a paused actuator, a setpoint got 429 after 5 s.

**Cause.** The gateway gives a dead actuator's commands up only for an accepted command, and setpoints had no reserved slots.

**Fix.** Every actuator has four. The same setpoint executed after 1.7 s.

**Cost.** A fuel cut can have four more setpoints ahead of it.

**Test.** `p3_setpoint_passes_a_dead_actuator_that_holds_every_shared_slot`. `open_commands_are_limited` now fills the setpoints' slots too.
