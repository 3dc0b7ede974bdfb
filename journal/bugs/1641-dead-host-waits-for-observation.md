# Bug 1641: a dead host's processes wait for the observation of another host

**Found by** a tester, who tried to break the fix of bug 1545.

**Trigger.** A host dies while a canary's processes on another host are observed, with a long `--observation-s`.

**Effect.** Its fuel actuator is not moved during the observation, so no fuel cut executes.

**Cause.** `observe_restart` ends the open step early only if its own host is dead.

**Fix.** The step ends once its processes are healthy and any host of the aircraft is dead. That cuts this one observation short; the later steps have their full length.

**Test.** `system-tests/operations/test_moves_during_observations.py`.
