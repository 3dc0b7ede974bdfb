# Bugs 287 and 294: a law that overran after a setpoint took no correction, and blocked fuel cuts

**Found by** a model that tested the clients and the laws. Both are further cases of [bug 91](091-law-fails-in-later-frame.md).

**How it showed.** A law began to take 22 to 25 ms a step some frames after a setpoint. The correction expired (`law_later_failure_not_corrected`), and the three busy channels bound no fuel cut
(`later_overrun_blocks_fuel_cut`). With `--airspeed`, a law that failed with an altitude got only the rollback of a later airspeed.

**Cause.** A late result was no failure, so no reset took a setpoint, and each channel computed the reset in every frame. The gateway forgot the previous altitude at any change of the airspeed, since the envelope ties the two.

**Fix.** A channel times the law's call in a reset. After two in a row that took a whole frame, it reports the reset as failed, and tries it only in every 16th frame. Whether that justifies a rollback is in
[bug 284](284-harmless-setpoint-rolled-back.md). Timing between two polls, as for a new setpoint, would also count the pauses of a loaded machine.

The gateway's own list of previous values is removed. It takes them all from the executed commands, and the envelope's check before the signature refuses a pair that doesn't fit.

**Tests.** `check_late_overrun` in `tests/failing_law.rs`, those of `channel/reset_guard.rs`, and `altitude_on_which_the_initialization_fails_is_rolled_back_although_an_airspeed_has_followed`.

**Cost.** Two readings of the thread's CPU time in a reset. If a loaded machine delays two resets in a row inside the law's call, that channel's next is up to 16 frames later.

**What remains.** A crashing law leaves no channel for about 2 s, until each has crashed twice in the reset, and again for up to 1 s after each setpoint that doesn't help. A fuel cut waits meanwhile, or is refused, as P5 says.
