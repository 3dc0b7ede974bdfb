# Bug 492: a restart of the gateway and an actuator costs a command that another waits for (open)

**Found by** a model that tested the operator's tools, as a lead. It is reproduced in virtual time.

**How it shows.** Every host is killed with a release, a setpoint and a fuel cut open. After the restart, the first two are `refused` because their actuators "did not respond". The state is true.

**Cause.** A restart counts as a stall, and the last version has expired during the gateway's wait of 1.8 s. The command is given up before the closure for the old boot can arrive.

**Why it is open.** No fix was built. The waiting command has by then used its 2 s, so a grace for the new boot would exceed them whenever that boot hangs.

**Expected failure.** `p2_command_ahead_of_a_fuel_cut_executes_after_a_restart_of_the_gateway_and_its_actuator`.
