# An `unknown` setpoint refused valid altitudes for good

**Found by** a model that tested the core under load.

**How it showed.** Airspeed 106 stayed `unknown`, airspeed 200 executed, and altitude 5000 was still refused for the airspeed of 106 (`unknown_setpoint_narrows_envelope`).

**Cause.** The check of the envelope counted every signed command without a final state.

**Fix.** It skips a command below the last executed one of its action, which has replaced it whatever its outcome.

**Test.** `unknown_setpoint_limits_the_other_only_until_a_later_one_has_executed`.

**Cost.** None.
