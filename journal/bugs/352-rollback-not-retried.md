# Bug 352: a rollback that coincided with an outage was never retried

**Found by** a model that tested the laws. Two channels, both controllers or all sensors paused for 4 s while the rollback was open, and the safe state stayed.

**Cause.** The gateway tried each setpoint once in a safe state, whatever the outcome.

**Fix.** It tries them again, with a growing delay. Retrying only after an outage was rejected: a rollback that crashes the law looks like one.

**Test.** `rollback_that_an_outage_has_closed_is_submitted_again`. Script: `rollback_is_not_retried`.

**Cost.** While a law crashes with its previous setpoints too, each round restarts the channels once for each of them, and a command waits for that.
