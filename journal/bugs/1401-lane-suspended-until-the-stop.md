# A lane that is suspended until the stop gives a false violation of P4

**Found by** runs of 384 aircraft on 24 machines, with 21 to 26 reports each of frames that are "neither applied nor marked missed".

**Cause,** by reading. A stop recorded the end of each suspension, and then woke the lane to exit. After so long a pause its clock is suspect, so it rightly marks nothing. The checker excuses only a lane that is stopped at the record's end.

**Fix.** The supervisor records those ends after the processes have exited. The checker asks for no outcomes after a lane's last one if its suspension reaches the record's last second, since the hosts don't stop at the same instant.
Those frames still count as missed at the surface.

**Test.** `p4_lane_must_mark_the_frames_of_a_suspension_unless_that_lasts_until_the_stop`, and the overloaded core of `test_dense_host.py`.

**Open (bug 1403).** That also excuses the lane's unmarked frames between its last outcome and the suspension. Only those from the suspension on should be.
A version that demanded outcomes up to the suspension's start was written and withdrawn, by reading: a lane is suspended because its core is overloaded, a starved lane records its stall only when it next runs, and this one never does.
The record can't tell that from a lane that omits its marks, so the exact rule gives false violations. `p4_lane_must_mark_the_frames_before_its_last_suspension` is the expected failure.
