# Bug 324: on a long link, a console setpoint for 400 aircraft expires in the tab

**Found by** a model that tested the console.

**Cause.** Each aircraft takes one request, and three are in flight, since a browser opens six connections to a host. At a round trip of 80 ms, 400 take 10.7 s. The last are `refused`, and shown so.

**Fix.** Each reply gives 5 s more to the unsent setpoints that have less than 5 s left, up to the API's 120 s. `ttl_ms` changes only before the first attempt and before the expiry, and is stored first.
So no command lives for over 10 s after it is sent, and without replies the whole group still expires within 10 s.

**Rejected by reasoning.** More requests in flight only move the limit, and starve the polls. A later `issued_at_ms` would undo another operator's later setpoint. A fixed time to live that grows with the group would
let a setpoint execute long after an outage.

**Test.** `test_group_setpoint_expires_in_the_tab_only_without_replies`. The script `fleet_setpoint_expires_on_long_link` now compares each arrival with the command's own `ttl_ms`, and not with 10 s.

**Cost.** The last aircraft of a group can get its setpoint more than 10 s after the confirmation. For a reload, see [bug 452](452-reload-expires-group-setpoint.md).
