# After a change of the law, the envelope check used setpoints that the aircraft did not fly

**Found by** a model that tested the operator's tools.

**How it showed.** The aircraft flew 3,000 m and 150 m/s, and a law with the initial values 500 m and 100 m/s was installed. `set-airspeed 93` executed below the minimum of 105 m/s,
and `set-altitude 3100` was refused (`law_change_bypasses_envelope`).

**Cause.** The check took the lanes' setpoint only if its sequence number was above the journal's. For a setpoint that was never commanded both are 0, so it took the current law's initial value.

**Fix.** Without an executed command in the journal, the lanes' value counts. The check at the acceptance made the same guess in a new leader that had no lane's report yet, so it now always needs a
report. The check before the signature covers the other commands.

**Test.** `setpoint_that_was_never_commanded_has_the_reported_value`.

**Cost.** A conflicting setpoint that precedes the lanes' first report is rejected only at that report.

**Not changed.** The rollback of a setpoint's first command takes the current law's initial value, since the journal does not hold an earlier law's. It is checked against the other setpoint.
