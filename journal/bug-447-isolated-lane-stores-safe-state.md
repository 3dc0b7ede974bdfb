# Bug 447: a lane that only the gateway hears causes a false `safe_state_entered`

**Found by** a model that tested the core under faults. It stays **open**; `lane_that_only_the_gateway_hears_proves_no_safe_state` is expected to fail. The partition is that of [bug 442](bug-442-isolated-lane-inflates-missed-count.md).

**Cause.** One lane's word proves the safe state if another lane is down, and a lane that the gateway doesn't hear counts as down.

**Why it stays.** During the partition, the gateway gets the same messages as if the other hosts had died, and then the safe state is real and no further lane will ever report it. So the event is either false in one case or missing
in the other. It could be corrected once the other lanes are heard, but a stored event can't be withdrawn. That was not built.
