# A setpoint that was open at a change of the law executed outside the new envelope

**Found by** a model that tested the operator's tools.

**How it showed.** `set-airspeed 245` and `set-altitude 150` were `queued` at the stop, and executed under a law with a maximum of 200 m/s and a minimum of 1,000 m
(`law_change_bypasses_envelope --open-command`).

**Cause.** Only the API checked a value against the whole range. The check before the first signature covered a low airspeed and a high altitude, and a command that was already `sent` had no further check.

**Fix.** Before its first signature for each epoch, an operator's setpoint is checked against the range and against the other setpoint. A new law flies in a new epoch, so no such setpoint executes under it
unchecked. A `sent` one is rejected only after the surface has closed its earlier version.

The `reason` for a value outside the range is "the gateway restarted before it could execute", and a new submission gets 400 with the range. A cause of its own would change the format of the journal and the logs.

Restorations stay exempt, and rollbacks are exempt from the range: both return to a value that the aircraft has flown, and such a value carries over to a new law, with a warning.

**Tests.** `queued_setpoint_is_checked_against_the_new_envelope`, `sent_setpoint_is_checked_against_the_new_envelope`.

**Cost.** One more check for each setpoint that is open at a reset.
