# Bug 261: a law that fails just after each reset gets no rollback

**Found by** a model that read the fix for [bug 91](bug-091-law-fails-in-later-frame.md). This bug stays **open**. `setpoint_on_which_the_law_fails_just_after_each_reset_is_rolled_back` shows it, and is expected to fail.

**How it shows.** A law computes the reset, and fails a few frames later with the same setpoint. The aircraft alternates between those frames and the safe state.

**Cause.** The gateway submits a rollback, and a reset carries a setpoint, only after a reset has failed. A setpoint names an epoch, and each epoch ends 5 frames after the law's failure. An operator's correction
therefore executes only if the ground round trip fits in one, and by reading not at all if the law crashes. Under virtual time, with one lane and with three:

| Frames until the law fails | Round trip of 0 or 40 ms | 100 ms | 600 ms |
|---|---|---|---|
| 1 | executed | `refused` | `refused` |
| 2, 5 or 20 | executed | executed | `refused` |

A fuel cut executed within a round trip and a frame in all 32 cases.

**Why it was not fixed.** The channels could report such a reset as failed. But every reset would then pass [the rollback's proof](bug-284-harmless-setpoint-rolled-back.md), whatever had caused the failure, and bug 284 would
be back. A sound proof must replay all frames from the reset to the failure with and without the rollback, so the channels would have to keep those samples across a crash. That was not built.

The channels could also withhold the reset while a setpoint for an ended epoch keeps arriving, until the gateway has signed it for the current one. That takes two round trips without any output, for each setpoint,
from an aircraft that otherwise flies up to 20 of 26 frames in the cases above. A client that keeps sending setpoints would hold the safe state for good, so it was rejected without a prototype.
