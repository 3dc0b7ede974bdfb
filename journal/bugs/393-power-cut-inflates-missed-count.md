# Bug 393: a power cut of the airframe's host counts applied frames as missed

**Found by** the model that fixed [bug 445](445-airframe-restart-inflates-missed-count.md), of which it is the rest.

**How it showed.** Five kills of the host, with the loss of its shared memory, added 196, 237 and 203 frames in three runs.

**Cause.** The surface starts from a replica's checkpoint, which is up to 1 s old, and counted from its last output. So did the lanes while it was safe. The fix of bug 445 needs the host's memory.

**Partial fix.** Both count from the last summary that a lane was sent, which its requests already carry as `seed`. The three runs then added 61, 54 and 66 frames. Only the count changes.
A surface with proof uses no seed of a later epoch than its own summary's, since a safe state of any length can lie between the two. The error is then up to 1 s as before, and also if no lane has kept its seed.

**Tests.** `surface_counts_no_reported_frame_as_missed_after_a_power_cut` and `reported_outputs_are_not_missed_after…` fail without it. Script: `airframe_restart_inflates_missed_count --power-cut`.

**Cost.** A seed has no count. So frames that were missed between the checkpoint and the seed, in runs too short for the safe state, are left out of the surface's count.

**Why no count is exact.** Only the surface knows which frames it took, and it reports every 10th. A power cut just after a report and one 9 frames later can leave the other hosts with the same state.

**Fix.** The counter carries the frame of its first output, and is no longer in the checkpoint. A start continues it only with proof of the last output, from its host's memory.
Any other start begins a new counter at its first output. The inference from the lanes' seeds and from `first_epoch` is deleted. The cost: the outage of the surface's machine is in no counter, only in the events.
Tests: `surface_counts_no_applied_frame_as_missed_after_a_power_cut`, `missed_frame_count_decreases_only_with_a_new_counter`.
