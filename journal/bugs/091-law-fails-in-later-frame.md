# A law that failed some frames after a setpoint kept the safe state

**Found by** a model that tested the laws and their tools, after an earlier reading of the code.

**How it showed.** A law took a heading, and panicked once the aircraft had begun to turn. The safe state lasted, and a corrective setpoint was refused at its expiry (`law_fails_in_later_frame`).

**Cause.** A reset keeps the setpoints, so each one failed. A setpoint named an epoch in which the surface had moved, so no reset could carry it.

**Fix.**

1. A channel reports the epoch on whose reset the law has failed. When two do, the gateway signs setpoints for that epoch, and a reset carries them. One with which the law fails too is refused.
2. No frame of such an epoch shows a setpoint's expiry, so a lane that is asked to close one ends the epoch. Otherwise it would stay `unknown`.
3. After 1 s without an operator's setpoint, the gateway submits the previous value of each setpoint in turn, the latest first, as a command `rollback-…`. A channel binds it only
   [with proof](284-harmless-setpoint-rolled-back.md) that the law fails without it. So a setpoint that is not the cause keeps its value, and so does the operator's if the law recovers by itself first.

| Rejected | Why |
|---|---|
| Only let a reset carry the operator's setpoint | The aircraft is uncontrolled until somebody has found the cause. |
| The channels fall back by themselves | It needs no ground link, but the surface would have to store the previous setpoints, and the aircraft would fly other values than the last executed command's with nothing in the history. |

**Tests.** `setpoint_on_which_the_law_fails_later_is_rolled_back_and_no_other`, `operator_s_setpoint_ends_the_safe_state_of_a_failing_law_or_is_refused_within_2_s` and `law_that_continues_from_its_parent_gets_no_rollback`.

**Cost.** One byte in a channel's heartbeat. A rollback replaces an acknowledged setpoint, which the history and the safe state's alert show.

## A crash or a hang on the reset

The first fix left this open (`law_crashes_in_later_frame`). Each boot of a channel computed the reset, and ended before it could report that or get a setpoint. With no channel left running, a fuel cut was refused too.

**Fix.** A channel counts a reset without a setpoint as a crash before it calls the law, in the header of its recorder ring, which outlives the process. It takes that back when the law returns. At a count of two it
reports the reset as failed without the call, and the three steps above apply. The invariant is that a channel whose law has returned from its last reset, or has since continued a chosen record, behaves as before.

The failure may depend on the samples, and end by itself. So each channel tries the reset in one frame of 450, and the three take turns: two always run, and can bind a command.

| Rejected | Why |
|---|---|
| Stop after one crash | A kill during a slow law's reset would keep a healthy channel out for up to 9 s, against P5. |
| The gateway tells a booting channel to wait | The channel reaches the reset before a ground round trip. Waiting for one would delay every rejoin. |
| Compute each reset in a forked child | A fork and a timeout in the frame path, to learn what one word shows. |

**Tests.** `check_late_failure` in `tests/failing_law.rs`, for an abort, a loop and a deadlock on real processes, and the two in `channel/reset_guard.rs`.

**Cost.** One load from shared memory in each frame. The supervisor restarts a failing process once a second, so the channels are back after about 2 s. While no setpoint helps, one channel crashes every 3 s,
and a law that has recovered by itself flies up to 6 s later.

## The previous value after a gateway's start

The gateway knew the previous values only from the reports that it had seen, so after its restart or a change of leader an operator had to send the correction.

**Fix.** It takes the last executed command with another value from the journal, or from the records that it fetches. If the chain is complete and has none, it takes the initial value.
A rollback is never rolled back, and the command passes the envelope's check before it is signed. The query reads at most 64 rows for each setpoint, since a client may repeat one value for days; beyond that, the initial value is tried.

**Tests.** `setpoint_is_rolled_back_after_a_restart_of_the_gateway_also_on_an_empty_disk`, `summary_has_the_last_execution_with_another_value`, and `check_late_failure` across a restart of the fleet.

**A changed test.** `operator_s_setpoint_ends_the_safe_state…` used a gateway's restart to prevent the rollback. The law now fails with its previous heading too; its assertions are unchanged.
