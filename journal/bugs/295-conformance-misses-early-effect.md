# Bug 295: the conformance test passed a device that moves before it writes its memory

**Found by** a model that tested the engineer's tools. In flight, a power cut during that valve's travel released twice. It is another case of [bug 93](093-conformance-misses-volatile-execution.md).

**Cause.** The test cut the power only after a confirmation.

**Fix.** It also cuts the power as soon as the rig counts a release. The device must not say `NotExecuted` afterwards. It polls every 2 ms, so it can miss a write that follows the effect sooner than the rig can cut the power.

**Test.** `device_that_moves_before_it_writes_its_memory_fails`. Script: `conformance_misses_effect_before_write`.

**Cost.** One more power cut and release.
