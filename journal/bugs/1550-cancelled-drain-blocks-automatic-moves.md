# A dead host whose drain had been cancelled was never emptied

A tester found it on real processes. The host kept its processes after the cancellation, and then crashed. Nothing moved to the spare, and a fuel cut did not execute.

**Cause.** The host stays `drained`, and the balancer observes only active hosts.

**Fix.** None yet.

**Test.** `test_fuel_actuator_leaves_a_dead_host_whose_drain_was_cancelled` is an expected failure.
