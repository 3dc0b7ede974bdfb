# A setpoint was checked against the initial values

**Found by** a model that tested the core under load.

**How it showed.** At 106 m/s the gateway lost its journal during a link outage, and then let 10,000 m execute (`envelope_unchecked_after_journal_loss`).

**Cause.** The check ran only at the acceptance. Without an executed command or a lane's report it took the law's initial airspeed.

**Fix.** A setpoint is checked again before its first signature, which needs the lanes' reports, against the commands ahead of it. That includes an inherited one. The check at the
acceptance is left out while it could only guess, since a wrong guess also refused valid setpoints.

**Test.** `setpoint_that_precedes_the_first_report_is_checked_against_the_reported_setpoints`.

**Cost.** A second check for each altitude and airspeed.
