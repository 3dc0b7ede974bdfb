# Bug 447: a lane that only the gateway heard caused a false `safe_state_entered`

**Found by** a model that tested the core under faults. The partition is that of [bug 442](442-isolated-lane-inflates-missed-count.md).

**Cause.** One lane's word proved the safe state if another lane was down, and a lane that the gateway didn't hear counted as down.

**Fix.** That inference is removed. A lane now says when the surface itself has confirmed its safe state, by a report of it or of a later epoch, and that suffices alone.

We had argued that no fix exists, since the gateway gets the same messages as if the other hosts had died. That holds only while the surface is unreachable: its next epoch tells the two apart, and the event can wait for it.

**Tests.** `lane_that_only_the_gateway_hears_proves_no_safe_state`, `single_lane_proves_the_safe_state_once_the_surface_has_confirmed_it` and `isolated_lane_confirms_only_a_safe_state_that_the_surface_has_entered`.
`isolated_lane_inflates_missed_count` now fails on the event too.

**Cost.** One more observation for each lane and safe state.

This fix caused [bug 534](534-dead-lanes-store-no-safe-state.md), which brought back a narrower inference, and [bug 535](535-returning-lane-stores-safe-state.md).

**Open.** A model that tested these fixes still got a false event in 8 of 12 partitions of the gateway and one lane's host, now at the partition's end. 7030836 stored one at the start of 6 of 6.
By reading, `find_proof` counts a lane that has just resumed as absent while the isolated lane's report still stands. No further fix was tried.
Expected failure: `partition_with_gateway_stores_false_safe_state`.
