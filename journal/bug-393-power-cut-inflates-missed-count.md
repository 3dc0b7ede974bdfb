# Bug 393: a power cut of the airframe's host counts applied frames as missed (open)

**Found by** the model that fixed [bug 445](bug-445-airframe-restart-inflates-missed-count.md), of which it is the rest. It was shown in virtual time only.

**Cause.** The surface starts from a replica's checkpoint, which is up to 1 s old, and counts from its last output. The fix of bug 445 needs the host's memory.

**Why no count is exact.** Only the surface knows which frames it took, and it reports every 10th. A power cut just after a report and one 9 frames later can leave the other hosts with the same state.

**What is left to try.** Counting from the last summary that a lane was sent would limit the error to 10 frames. That was not attempted.

**Expected failure.** `surface_counts_no_applied_frame_as_missed_after_a_power_cut`.
