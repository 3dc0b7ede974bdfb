# Bug 1550: after a cancelled drain, a dead host was never emptied

**Found by** a tester. The host stayed `drained` with its processes, and after its crash a fuel cut stayed `queued`.

**Cause.** The balancer watched only the active hosts.

**Fix.** It watches every onboard host that has processes, and takes only active ones as targets. It leaves a dead host to a drain that is still running.

**Cost.** A drained host that keeps a pinned process now shows a condition too.

**Tests.** `host_whose_drain_was_cancelled_is_emptied_when_it_dies`, and `test_fuel_actuator_leaves_a_dead_host_whose_drain_was_cancelled`.
