# Bug 535: a lane that returned from a partition stored a false `safe_state_entered`

**Found by** a model that tested the fix for [bug 447](447-isolated-lane-stores-safe-state.md), of which it is a regression (`returning_lane_stores_false_safe_state`).

**Cause.** The surface had restarted during the partition. The lane took that new epoch as the proof of a safe state that it had assumed only on its return.

**Fix.** An epoch in which the surface already flies confirms only a safe state that the lane entered within 40 frames of the previous report, and has not left since.

**Test.** `epoch_that_a_lane_has_missed_confirms_no_later_safe_state_of_that_lane`.
