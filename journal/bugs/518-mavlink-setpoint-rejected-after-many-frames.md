# Bug 518: a new setpoint was rejected after about 240 other frames

**Found by** the model that fixed bug 406, in unit tests only.

**Cause.** A number that was 224 to 255 ahead of the previous setpoint's, within 5 s and without passing 0, counted as behind it. `Link` also took a step of exactly 224 for a gap, where the log took it for a step back.

**Fix.** A frame that is 64 numbers or arrivals away ends the comparison, and both limits are 32.

**Tests.** `setpoint_is_new_after_almost_a_cycle_of_other_frames` and `gaps_of_a_shared_counter_reject_no_setpoint_of_a_later_cycle`.
