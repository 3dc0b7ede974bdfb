# Bug 261: a law that fails just after each reset gets no rollback

**Found by** a model that read the fix for [bug 91](bug-091-law-fails-in-later-frame.md). This bug stays **open**. `setpoint_on_which_the_law_fails_just_after_each_reset_is_rolled_back` shows it, and is expected to fail.

**How it shows.** A law computes the reset, and fails a few frames later with the same setpoint. The aircraft alternates between those frames and the safe state.

**Cause.** The gateway submits a rollback, and a reset carries a setpoint, only after a reset has failed. A setpoint names an epoch, and each epoch ends 5 frames after the law's failure. By reading, an operator's correction
therefore executes only if the ground round trip fits in one, and not at all if the law crashes.

**Why it was not fixed.** The channels could report such a reset as failed. But every reset would then pass [the rollback's proof](bug-284-harmless-setpoint-rolled-back.md), whatever had caused the failure, and bug 284 would
be back. A sound proof must replay all frames from the reset to the failure with and without the rollback, so the channels would have to keep those samples across a crash. That was not built.
