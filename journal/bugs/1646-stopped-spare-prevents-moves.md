# Bug 1646: a stopped spare host prevents every move off a dead host (open)

**Found by** a tester, who tried to break the fix of bug 1545.

**Trigger.** An unused host is off, and the fuel actuator's host dies. Or the target of a drain dies.

**Effect.** No process moves to the working spare, so no fuel cut executes. The drain waits for its dead target.

**Cause.** An unused host counts as `normal`, and neither the balancer nor `plan_move` asks whether its target is reachable. So each attempt chooses the same host.

**Test.** `system-tests/operations/test_stopped_spare_hosts.py`.
