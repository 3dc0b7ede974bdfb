# Bug 404: a new setpoint was rejected when one counter served 240 aircraft

**Found by** a model that tested the MAVLink fixes. It was a regression from the fix of bug 400.

**Cause.** A counter that advances by 224 to 255 between two frames seems to go back, so the new setpoint counted as overtaken.

**Fix.** A delayed frame has left a gap on its link. A lower number that no frame has skipped in the last 5 s therefore starts a new cycle.

**Test.** `lower_sequence_number_starts_a_cycle_unless_it_was_skipped`. Script: `mavlink_shared_counter_setpoint_rejected`.

**Cost.** A late duplicate also starts a cycle, so an overtaken setpoint that follows one executes, as on e265c804 ([bug 406](406-mavlink-overtaken-setpoint-executes.md)).
A new setpoint whose number does fall into a small recent gap equals an overtaken one, and needs a retry.
