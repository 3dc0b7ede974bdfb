# Bug 395: an applied effect is `lost` if the physics restarts after the airframe's probe (open)

**Found by** a model that attacked the fix of [bug 550](bug-550-restarted-physics-fails-applied-effect.md). That fix covers only an effect of the running boot.

**How it shows.** The device process is killed between its request and its next checkpoint. The physics applies the release, answers the new process's probe, and restarts before the next request. The command ends as `lost`.

**Cause.** `has_physics_survived` is set by the probe's reply, and taken as proof for a later reply, which may be a new model's.

**What is left to try.** No fix was attempted. Take the outcome from the probe's own reply, or require `applied_effects` in the failure.

**Expected failure.** `physics_restart_after_probe_loses_applied_effect`, which forces both windows. Its finder saw it fail in 4 of 4 runs, and in 2 of 2 on e265c804.
