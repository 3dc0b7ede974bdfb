# Bug 261: a law that failed just after each reset got no rollback

**Found by** a model that read the fix for [bug 91](091-law-fails-in-later-frame.md).

**How it showed.** A law computed the reset, and failed a few frames later with the same setpoint. The aircraft alternated between those frames and the safe state (`law_fails_after_each_reset`).

**Cause.** The gateway submitted a rollback, and a reset carried a setpoint, only after a reset had failed. A setpoint names an epoch, and each epoch ended 5 frames after the law's failure. An operator's correction
therefore executed only if the ground round trip fitted in one: it was refused at 600 ms with a failure after 1 to 20 frames.

**Fix.** For 160 frames after a reset, a channel notes whether the law's last call failed. After one such failure it also keeps the samples, in memory that outlives its process. It reports the third failure in a row,
and the gateway then submits rollbacks as for a failed reset. The channel replays the failed frames with the next open setpoint. If they succeed, it withholds the reset for 4 s and reports it as failed, so that
the gateway can sign the setpoint for an epoch that lasts. After crashes or hangs it withholds the reset for 6 s in any case, since a channel that is down can't bind a fuel cut either.

Two invariants hold. A channel votes for a rollback only with samples on which the law fails without it and succeeds with it, as for [bug 284](284-harmless-setpoint-rolled-back.md). And unless the law
ends its process, no frame is withheld for a setpoint that doesn't help.

| Rejected by reasoning | Why |
|---|---|
| Report such a reset as failed, without a replay | Every rollback would pass the proof, and bug 284 would be back. |
| Withhold the reset for any setpoint of an ended epoch | A client that keeps sending setpoints would hold the safe state for good. |
| Compute each reset several frames ahead, on its own samples | That doesn't fit in a frame for a law of 2 ms, misses failures that need changing samples, and stops all outputs if no setpoint helps. |

**Tests.** `setpoint_on_which_the_law_fails_just_after_each_reset_is_rolled_back` and `correction_executes_although_each_epoch_ends_within_the_ground_round_trip`, each for failures after 1 to 140 frames and round trips
up to 1.2 s. `no_reset_is_withheld_for_setpoints_with_which_the_law_fails_too` and `p2_setpoint_is_not_rolled_back_after_failures_that_the_samples_caused_soon_after_each_reset` cover the invariants.
`check_failure_after_each_reset` and `check_crash_on_samples` in `tests/failing_law.rs` do so on real processes. In the script, the rollback took 2.9 to 4.1 s for a panic, an abort and an overrun.

**A wrong first version.** The replay judged a step only by its CPU time. The script's law then polled the wall clock for 25 ms, and on saturated cores one of four runs rolled back the altitude instead, and another nothing.
A step that takes a frame on the wall clock now fails the replay (`p2_replay_fails_if_a_step_takes_a_frame_or_half_a_frame_of_cpu_time`). Such a law need not get a frame of CPU time, which is the limit below, so the
script's now computes for 25 ms of it.

**Cost.** Wire version 6, and 34 KiB of shared memory for each channel. An ordinary frame copies its samples once more. Each of the 160 frames after a reset has two writes to shared memory and two readings of the
CPU time. A law that has crashed after three resets, and then recovers by itself, flies up to 6 s later.

**Limits.** A law that flies for over 3 s after each reset gets no rollback; an operator's setpoint fits in such an epoch. A call that sleeps through its frame is no failure here, since a loaded machine looks the same.
