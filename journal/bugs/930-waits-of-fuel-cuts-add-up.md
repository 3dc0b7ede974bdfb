# Each fuel cut in a queue waits again for the same dead actuator

**Found by.** A sweep under virtual time for bug 770, and an independent test.

**Effect.** With the cargo actuator paused and three pairs of a release and a cut, the last cut took 4.9 s. With eight pairs, two cuts expired.

**Cause.** The gateway lowered deadlines only up to the first protective command.

**Fix.** It goes on past a protective command whose device answers, and there lowers the deadlines of dead actuators' commands only. The same cut took 1.7 s.

**Cost.** After a short stall, that actuator's commands behind a cut lose their time to live too.

**Test.** `p3_waits_of_several_fuel_cuts_behind_dead_actuators_do_not_add_up`.
