# `executed_frame` could precede the effect after the airframe's disk is lost

**Found by** the promise check: 3 `P3.window` for one command in `restarts-one-gateway`, on saturated cores.

**How it showed.** A release reached the physics in frame 656. The airframe was killed 5 ms later, and restarted on an empty disk. The command was `executed`, once and inside
its window, with `executed_frame` 655.

**Cause.** An effect is prepared, waits for a write quorum, and then starts. If the wait crosses a frame's boundary, the device corrects the frame, and replicates that with its next checkpoint.
A kill before then leaves the replicas with the prepared frame.

**Why no frame is right.** Take two runs in which the replicas get the prepared effect in frame N. Their replies arrive in frame N in one, and in N+1 in the other. The host fails just after the request to the physics. The replicas
hold the same bytes, and the physics has the same step, since it stands still during the wait. So the restarted airframe can't tell the runs apart.

| Attempt | Result |
|---|---|
| Start an effect only in its stored frame, and otherwise prepare it again | Built. With the script's 35 ms to the replicas, the release never took effect. A fuel cut would not either. |
| Keep such an effect, and report it as `unknown` | Built. The script's release never became `executed`, and `p2_fault_of_one_machine_undoes_no_effect_and_leaves_no_outcome_unknown` failed. One machine's fault must cost no command. |
| Send the next checkpoint at once | It already follows the request. The window is its transit. |

**Fix.** A start from a checkpoint whose effect waits at its barrier marks that effect's frame as unknown. If it has occurred, the device reports `UNKNOWN_EXECUTED_FRAME`, which is frame 0, and the gateway shows `executed_frame: null`.
A reserved value leaves the drivers' `ExecutionStatus`, the receipts and the logs in their formats. The channels only ask whether a predecessor has executed by some frame, which holds after a restart.

**Test.** `p3_effect_has_its_real_frame_or_none_after_the_loss_of_the_airframe_s_disk`. Script: `executed_frame_too_early_after_lost_disk`. The load's checker judges a command without a frame by its window.

**Cost.** Such a command has no frame even if the stored one was right, so clients must accept null. The flight record's `effect_inherited` still has the prepared frame, as a lower bound.
