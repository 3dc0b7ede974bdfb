# Bug 93: the conformance test passed a device that released twice across a power cut

**Found by** a model that tested the engineer's tools.

**Cause.** The test cut the power only after a closure, whose write also stored the execution. The surface's test had the same order, and waited 20 s
for the safe output.

**Fix.** Both tests also cut the power directly after the first confirmation. The safe output must follow the last actuation within 200 ms, in the
best of 20 attempts, since a busy machine can only prolong that.

**Test.** The defects `LateWrite` and `Timeout` in `examples/drivers/conformance/defects.rs`. Script: `conformance_misses_volatile_execution`.

**Cost.** One more power cut in each test, and one more release.

**Checked afterwards.** With the earlier conformance test put back, both tests of these defects fail: the surface's test passes `LateWrite` and `Timeout`.
