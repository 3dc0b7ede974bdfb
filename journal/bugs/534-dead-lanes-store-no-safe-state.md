# Bug 534: no `safe_state_entered` while the surface and two lanes were down

**Found by** a model that tested the fix for [bug 447](447-isolated-lane-stores-safe-state.md), of which it is a regression (`two_lane_hosts_down_store_no_safe_state`). We had seen the case, and wrongly accepted it as a cost:
it takes only two of five hosts. **Partly fixed.**

**Cause.** Unheard lanes no longer counted as down, and a dead surface confirms nothing.

**Fix.** The only lane that the gateway hears proves the safe state again, unless the gateway has also missed two channels meanwhile. Without two channels, nothing flies behind a partition.

**Test.** `last_lane_proves_the_safe_state_unless_two_channels_may_fly_behind_a_partition`.

**What stays open.** If two channels are down too, the gateway gets the same messages as in the partition of bug 447, so no rule is right for both. The event waits for the surface or another lane, and has the time of
the remaining lane's restart if there was one. `safe_state_is_stored_while_the_surface_two_lanes_and_two_channels_are_down` is expected to fail. Conversely, two lanes that lose only the gateway while the third
loses the bus and the surface look like two dead ones, and give a false event.
