# Bug 1682: a crashing release passes its canary if another host dies (open)

**Found by** a tester, who tried to break the fix of bug 1641, which caused it.

**Trigger.** The release's cargo actuator crashes every second, and another host of the canary dies during that step's observation.

**Effect.** `gerrow deploy` exits with 0 after 19 crashes, as in bug 1541. Without the dead host, or before the fix of bug 1641, it exits with 1.

**Cause.** `observe_restart` (`crates/changes/src/coordinator/observation.rs`) ends the step as passed once a host is dead, also if it has seen restarts. No later step observes those processes.

**Test.** `system-tests/operations/test_canary_with_dead_host.py`.
