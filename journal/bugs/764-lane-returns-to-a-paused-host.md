# Bug 764: a false violation of P4 when a lane returns to a paused host

**Found by** a flight of 192 aircraft on three-machine placements. Its record was not kept.

**Cause, as reconstructed.** When the host resumes, its old lane marks the frames of the pause as missed, or its successor does, which inherits the last frame. The lane has run elsewhere meanwhile, so those frames already have outcomes.
The checker ignores a lane on a host that it has left, but this host is current again.

**Fix.** A host may mark frames as missed that follow its own last outcome, also if another host has given them one. Marking any of its own frames again remains a violation.

**Not reproduced on real processes.** A drain waits until the new host answers, so four attempts moved the lane to the paused host only once.

**Test.** `p4_host_to_which_a_lane_returns_may_mark_the_frames_of_its_own_pause`.
