# Bug 285: a setpoint on which `initialize_state` fails made the next safe state permanent

**Found by** a model that tested the clients and the laws.

**How it showed.** A law indexed a table by the altitude setpoint in `initialize_state`. An altitude beyond the table executed and flew. After the next safe state every correction and rollback was refused
(`law_fails_in_initialize_state`).

**Cause.** A reset initialized the law with its parent's setpoints, and applied its own command only to the step.

**Fix.** The law is initialized with the record's own setpoints. A record of an earlier build replays the old way: the manifest's `selection_version` is below 3.
Falling back to the new setpoints only after a failure would have needed no version, but can't handle a crash.

**Test.** `altitude_on_which_the_initialization_fails_is_rolled_back_although_an_airspeed_has_followed`. Its law's output depends on the initialization, so the checker's replay is tested too.

**Cost.** None.
