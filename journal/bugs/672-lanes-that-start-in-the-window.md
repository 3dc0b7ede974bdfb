# Bugs 672, 707 and 731: the checker's view of a lane

| Bug | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| 672: a false P4 when hosts come up after `--start-time` | The checker demanded an outcome from the window's first frame. A lane without a record must not mark the frames up to its fence, which an earlier boot may have applied. | Until its first outcome, a lane owes the frames from the second after its boot's first fence. A lane that is fenced before the window is judged as before. | `p4_lane_needs_outcomes_only_for_the_frames_after_its_first_fence` |
| 707: a false P4 when a frame needs a lane whose successor has started | The old lane keeps its fencing token until the new one has a token. The checker dropped its events at the new one's start. | Its application and acceptance stand for the slot in a frame in which the successor has neither, and are then judged like any other. A slot never has two votes. | `p4_lane_whose_successor_has_started_completes_a_majority` |
| 731: a law's telemetry was not checked | The event follows `applied`, and no clause read it. | Each lane's telemetry and retained state must equal the recomputed ones, bit for bit. A difference violates P1, and `replay` reports it. | `p1_each_lane_records_the_recomputed_telemetry` |

Not compared: the telemetry of a record that only a minority applied, which is not recomputed, and that of a lane whose successor has started.

**The rest of bug 707's kind** showed on real machines at overload. A move's fence timed out, and a channel used the old sensor's sample and a controller the old channel's vote after their successors had started: two false
violations of P1. So the samples, votes, tables, checkpoints, bindings and sends of such a process remain evidence too. Test: `p1_p3_samples_votes_and_bindings_of_a_process_whose_successor_has_started_are_evidence`.
A second move also made the first host's process count again, if it still ran. Test: `p4_second_move_does_not_revive_the_lane_that_the_first_has_replaced`.
