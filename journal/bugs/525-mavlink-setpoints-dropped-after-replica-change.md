# Bug 525: new setpoints were dropped after a change of replica

**Found by** a model that tested the MAVLink fixes. It was a regression from the fix of bug 407. One counter served two aircraft at 65 frames a second, and five headings in a row got no answer.

**Cause.** The new link had not seen the counter complete a cycle, so the previous cycle's gaps counted.

**Fix.** The search for a gap also ends at a logged setpoint whose number is 64 away. A client without such a setpoint can still need one retry, which is the cost of bug 406's fix.

**Test.** `gaps_of_the_previous_cycle_drop_no_setpoint_after_a_change_of_replica`. Script: `mavlink_setpoints_dropped_after_replica_change`.
