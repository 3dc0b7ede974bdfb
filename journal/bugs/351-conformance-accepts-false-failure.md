# Bug 351: the conformance test passed a device that calls an interrupted effect `Failed`

**Found by** a model that tested the laws and drivers. In flight, such a device released the cargo, and the command ended as `failed`.

**Cause.** After its power cut, the test rejected only `NotExecuted`.

**Fix.** It requires `Unknown` or `Executed`, as its message said.

**Test.** `device_that_reports_an_interrupted_effect_as_failed_fails`. Script: `conformance_accepts_false_failure`.
