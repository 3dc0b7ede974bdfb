# Bug 1646: a stopped spare host prevents every move off a dead host (partly open)

**Found by** a tester, who tried to break the fix of bug 1545.

**Trigger.** An unused host is off, and the fuel actuator's host dies. Or the target of a drain dies.

**Effect.** No process moves to the working spare, so no fuel cut executes. The drain waits for its dead target.

**Cause.** An unused host counts as `normal`, and neither the balancer nor `plan_move` asks whether its target is reachable. So each attempt chooses the same host.

**Fix.** An automatic move takes no unreachable host as its target, and the balancer probes such a host until it answers.

**Left.** A drain still waits for a stopped host that it has chosen, and names it; draining that host too ends the wait. The planner's placement doesn't know which hosts answer, and no fix was tried.
The expected failure is `drain_avoids_a_stopped_spare_host`.

**Test.** `system-tests/operations/test_stopped_spare_hosts.py`.
