# Bug 1682: a crashing release passes its canary if another host dies

**Found by** a tester, who tried to break the fix of bug 1641, which caused it.

**Trigger.** The release's cargo actuator crashes every second, and another host of the canary dies during that step's observation.

**Effect.** `gerrow deploy` exits with 0 after 19 crashes, as in bug 1541. Without the dead host, or before the fix of bug 1641, it exits with 1.

**Cause.** `observe_restart` (`crates/changes/src/coordinator/observation.rs`) ends the step as passed once a host is dead, also if it has seen restarts. No later step observes those processes.

**Fix.** With a dead host, a step that has seen a restart fails.

**Cost.** That host's processes then wait up to 10 s. A step that has seen none still passes early, so the next step must find a rarer crash.

**Test.** `system-tests/operations/test_canary_with_dead_host.py`.
