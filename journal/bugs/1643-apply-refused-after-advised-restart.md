# Bug 1643: `gerrow apply` stays refused after the restart that it advises

**Found by** a tester, who tried to break the fix of bug 1547, which caused it.

**Trigger.** One of two gateways gets a MAVLink signing key, and only its machines restart, as `gerrow apply` advises.

**Effect.** Every `gerrow apply` gets 409 with the same advice, until the other gateway restarts too.

**Cause.** Each gateway compares the fleet file with the settings of all gateways as of its own start.

**Fix.** Each gateway compares only its own MAVLink settings.

**Test.** `system-tests/operations/test_restart_advice.py`.
