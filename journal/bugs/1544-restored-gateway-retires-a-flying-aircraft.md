# A restored gateway retired an aircraft that was no longer parked

A tester found it on real processes. The backup had the aircraft as parked. While the hosts were unreachable, `gerrow apply` accepted its retirement without `--in-flight`, and its processes stopped when the link returned.

**Cause.** The planner checks the backup's configuration before any host has answered, and a step that retires asks no host.

**Fix.** None yet.

**Test.** `test_restored_gateway_retires_no_aircraft_that_is_no_longer_parked` is an expected failure.
