# Bug 370: restarted physics reopens valve

**Found by** a model that tested the airframe. This bug is **open**, and has a fix left to try. Script: `restarted_physics_reopens_valve`.

**How it shows.** Physics with `applied_effects` restarts during an effect, and within a frame the only onboard host fails and returns on a stale disk. An acknowledged fuel cut is undone.

**Cause,** by reading. A regression of the fix for bug 293: the airframe adopts the restarted physics' default valve.
