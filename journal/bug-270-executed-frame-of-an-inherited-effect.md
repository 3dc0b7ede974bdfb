# `executed_frame` can precede the effect after the airframe's disk is lost

**Found by** the promise check: 3 `P3.window` for one command in `restarts-one-gateway`, on saturated cores. **Open.**

**How it showed.** A release reached the physics in frame 656. The airframe was killed 5 ms later, and restarted on an empty disk. The command was `executed`, once and inside
its window, with `executed_frame` 655.

**Cause.** An effect is prepared, waits for a write quorum, and then starts. If the wait crosses a frame's boundary, the device corrects the frame, and replicates that with its next checkpoint.
A kill before then leaves the replicas with the prepared frame.

**Why it is not fixed.** The time at which an effect starts can't be durable before it starts. These options were weighed, and none was built.

| Option | Why not |
|---|---|
| Always report the prepared frame | The checks would agree, and the answer would be wrong whenever the wait crosses a frame. |
| Start an effect only in its stored frame, and otherwise prepare it again | A quorum that takes over a frame would block every fuel cut. |
| Send the next checkpoint at once | It already follows the physics' reply, so this only shortens a window of one round trip. |
| Report no frame for such an effect | The right fix. It changes the drivers' `ExecutionStatus`, the receipts and the controllers' logs. |

The error is at most the command's window of 5 frames. The clause is unchanged, so a campaign can fail by it.

**Script.** `executed_frame_too_early_after_lost_disk`.
