# Bug 60: one NaN setpoint disabled MAVLink for two aircraft

**Found by** a model that tested the clients. In a fleet of 251 aircraft no later command was acknowledged, also after a restart.

**Cause.** The list of recent receptions stored the value before it was validated. JSON has no NaN, so the list could never be read again.

**Fix.** A value that is not finite is denied when the frame is parsed. The lists have new keys, so a stored NaN is never read.

**Test.** `setpoint_that_is_not_finite_is_denied` and `fuel_cut_is_blocked_by_no_stored_reception_of_a_setpoint`. Script:
`mavlink_nan_lockout`.

**Cost.** The old lists stay in the journal, unused. They covered the last 20 s before the upgrade.
