# Impossible host counts panic `run` and `sim`

**Found by** a model that tested the flight record and its tools.

**Cause.** The placement was computed before `gateway_hosts`, `airframe_hosts` and `gateway_replicas` were validated: a remainder by zero, and an index into an empty list.

**Fix.** The scenario's validation refuses a replica count other than 1 or 3, and counts that leave no onboard host. It asks the allocation itself, because a
comparison of the two keys with `hosts` misses the default of the key that is left out.

**Test.** Four cases of `an_invalid_scenario_names_the_cause`.

**Cost.** None.

**Checked afterwards.** Without the validation the test fails, at `gateway_hosts = 1`.
