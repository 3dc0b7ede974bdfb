# The waits for two dead actuators added up

**Found by** a model that tested the core under load.

**How it showed.** With the cargo and engine actuators paused, a fuel cut behind one command for each expired after 3 s (`two_dead_actuators_delay_fuel_cut`).

**Cause.** The channels report only the first command as overdue. The second was renewed until it became the first, and then had its own 1.7 s.

**Fix.** While the first command is stalled, the gateway reads the mark of each other device whose command holds up a third. One that doesn't answer within 100 ms and two
round trips is not renewed either, nor is a surface in the safe state. The request passes through the device, so it also finds a running actuator whose device is dead,
which a heartbeat would not. Stopping all renewals behind a stall was rejected: a healthy actuator's command would expire with the dead one's.

**Test.** `waits_for_two_unresponsive_actuators_overlap_and_spare_one_that_responds`.

**Cost.** Ten requests a second for such a device, only during a stall.
