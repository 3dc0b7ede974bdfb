# Bug 445: a kill of the device process counts applied frames as missed

**Found by** a model that tested the core under faults. It stays **open**; `airframe_restart_inflates_missed_count` is expected to fail. Five kills added 183 frames, for 16 frames of the safe output.

**Cause.** The restarted surface counts from the last output in its checkpoint, which is up to 1 s old. This is from reading, and was not traced.

**What is left to try.** No fix was attempted. The surface and the lanes could count from the last output that a lane was told of, which is up to 10 frames old. An exact count needs a write in every frame.
