# Bug 7: a restarted JSBSim bridge cut the fuel after the expiry

**Found by** a model that tested the engineer's tools.

**Cause.** A new model took the step of its first request without applying it. That reply confirmed the effect, and later requests had no deadline for
it.

**Fix.** The model's step stays 0 until it applies a request. Starting one below the request's step would not do, since the effect may have been in an
earlier one.

**Test.** `test_p3_restarted_bridge_confirms_no_effect_that_it_has_not_judged`. Script: `bridge_restart_late_effect`.

**Cost.** None.
