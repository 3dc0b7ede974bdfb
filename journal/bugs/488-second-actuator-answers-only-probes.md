# Bug 488: a second faulty actuator adds its own wait if no probe finds it (open)

**Found by** a model that tested the core. [Bug 155](155-restart-drops-waiting-fuel-cut.md) had it as a cost.

**How it shows.** The cargo actuator is paused, and the engine's is cut off from both controllers. A fuel cut behind a command for each waits 3.2 to 3.6 s. So does one behind a release and a setpoint while the airframe's disk is stalled.

**Cause.** The channels report only on the first command. The probe of the second device takes the ground link, which works, so its command is renewed until it is first. Since [bug 485](485-disk-fault-drops-fuel-cut.md), the valve is not probed at all.

**Why it is open.** No fix was built. The second command can be tried only after the first has expired, at 1.8 s. Until then the gateway's inputs are those of a healthy actuator, whose command must stay valid. The shortest version that survives
until its renewal lasts 0.38 s, so shorter versions would still exceed 2 s, and would lose a healthy actuator's command to a short pause, as in [bug 433](433-command-ahead-of-fuel-cut-given-up.md). The bound needs a probe along the whole path of a command, which is a new message.

**Expected failures.** `p3_waits_for_a_dead_and_a_partitioned_actuator_overlap` and `partitioned_actuator_adds_to_fuel_cut_delay`.
