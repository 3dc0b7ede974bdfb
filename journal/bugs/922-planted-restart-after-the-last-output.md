# Bug 922: a test of the promise check plants its restart too late

**Found by** a run of `system-tests/promise_check` on loaded cores. `test_corruption_violates_its_clause` found no violation for `restart_without_reset`.

**Cause.** The test inserts a restart at the surface's last move but one. The surface had stalled for 21 ms, so the lanes had already applied the last output, and no output followed the restart.

**Fix.** The restart is no later than just before that output. The expected violation is the same.

**Test.** On the flight that had failed, the old test fails and the new one passes.
