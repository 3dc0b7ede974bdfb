# A fuel cut waits over 2.2 s behind working actuators' commands (open)

**Effect.** A fuel cut took 2.6 s behind 63 setpoints.

**Cause.** Commands execute in the order of their acceptance, and a frame's record carries one setpoint. So 62 setpoints add 1.24 s to the 1.7 s for which a dead actuator's command stays valid.

**Why it is open.** The order (P3) and the execution of every working actuator's command (P2) leave no time to save. The bound could only be kept by refusing those commands, or with a smaller queue.

**Test.** `p3_setpoints_of_a_working_surface_keep_a_fuel_cut_within_its_bound`, an expected failure.
