# Bug 284: a sensor outage rolled back a harmless setpoint

**Found by** a model that tested the clients and the laws. It is a regression of the fix for [bug 91](091-law-fails-in-later-frame.md).

**How it showed.** A law panicked on one sample, with any setpoints. After an outage of the sensors the gateway's rollback executed, and the aircraft flew the previous heading (`rollback_of_harmless_setpoint`).

**Cause.** A channel remembered for the whole safe state that a reset had failed, and put the rollback into the first one that it could compute. Nothing tied the failure to the setpoint.

**Fix.** The invariant is that a channel votes for a rollback only with one set of samples on which the law fails without it and succeeds with it.

| The law | The proof |
|---|---|
| panics, or gives an invalid output | The channel first computes the same frame without the rollback, and votes for that if it succeeds. |
| crashes or hangs | That would end the channel. It stores the samples before each reset, beside the count of crashes, and runs the rollback on those of the last crash. |
| overruns | The same, if the overrun took a frame of CPU time. The rollback must take under half of that. |
| overruns without using the CPU | None: a loaded machine looks the same. The rollback is refused, and an operator's setpoint ends the safe state. |

The second row matters more than the first: the channels omit a reset that has crashed for up to 6 s after its cause is gone, and a rollback would have won nearly every time.

**Tests.** `p2_setpoint_is_not_rolled_back_after_a_failure_that_the_samples_caused`, `p2_rollback_must_succeed_on_the_samples_of_a_failure_that_the_load_cannot_explain`, and `check_crash_on_samples` in
`tests/failing_law.rs`.

**Cost.** A frame with a rollback runs the law twice. A rollback that doesn't help a crashing law ends all three channels once more.
