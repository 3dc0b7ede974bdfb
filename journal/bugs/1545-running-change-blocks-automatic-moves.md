# A running change kept a dead host's processes from moving

A tester found it on real processes. A host crashed during a deployment. It was `dead` for 25 s beside an empty spare, and no fuel cut executed until a drain.

**Cause.** The change waits for the dead host, and the balancer skips each aircraft that has a task.

**Fix.** None yet.

**Test.** `test_fuel_actuator_leaves_a_dead_host` is an expected failure.
