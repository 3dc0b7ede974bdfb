# A law that failed some frames after a setpoint kept the safe state

**Found by** a model that tested the laws and their tools, after an earlier reading of the code.

**How it showed.** A law took a heading, and panicked once the aircraft had begun to turn. The safe state lasted, and a corrective setpoint was refused at its expiry (`law_fails_in_later_frame`).

**Cause.** A reset keeps the setpoints, so each one failed. A setpoint named an epoch in which the surface had moved, so no reset could carry it.

**Fix.**

1. A channel reports the epoch on whose reset the law has failed. When two do, the gateway signs setpoints for that epoch, and a reset carries them. One with which the law fails too is refused.
2. No frame of such an epoch shows a setpoint's expiry, so a lane that is asked to close one ends the epoch. Otherwise it would stay `unknown`.
3. After 1 s without an operator's setpoint, the gateway submits the previous value of each setpoint in turn, the latest first, as a command `rollback-…`. A channel binds it only in a reset
   on which the law has failed without it. So a setpoint that is not the cause keeps its value, and so does the operator's if the law recovers by itself first.

| Rejected | Why |
|---|---|
| Only let a reset carry the operator's setpoint | The aircraft is uncontrolled until somebody has found the cause. |
| The channels fall back by themselves | It needs no ground link, but the surface would have to store the previous setpoints, and the aircraft would fly other values than the last executed command's with nothing in the history. |

**What remains.** The gateway knows the previous values only from the reports that it has seen, so after its restart or a change of leader an operator must send the correction. A law that crashes or hangs on the
reset ends its channel before that can report it or get a setpoint; the aircraft then stays in the safe state. `law_crashes_in_later_frame` shows that, and is expected to fail.
No fix was tried. A booting channel would have to learn of its last crash, and wait for a setpoint before it computes the reset.

**Tests.** `setpoint_on_which_the_law_fails_later_is_rolled_back_and_no_other`, `operator_s_setpoint_ends_the_safe_state_of_a_failing_law_or_is_refused_within_2_s` and `law_that_continues_from_its_parent_gets_no_rollback`.

**Cost.** One byte in a channel's heartbeat. A rollback replaces an acknowledged setpoint, which the history and the safe state's alert show.
