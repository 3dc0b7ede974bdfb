# Bug 445: a kill of the device process counted applied frames as missed

**Found by** a model that tested the core under faults. Five kills added 183 frames, for 16 frames of the safe output.

**Cause.** The restarted surface counted from the last output in its checkpoint, which is up to 1 s old. So did the lanes while it was safe.

**Fix.** After each output, the airframe writes the surface's summary and count beside both copies of the checkpoint in its host's memory. A start takes them only if the checkpoint's version and the surface's revision match,
so they change no setpoint command. [Bug 393](393-power-cut-inflates-missed-count.md) is the case in which that memory is lost.

**Tests.** `killed_surface_counts_no_applied_frame_as_missed`, which counts 56 frames for an outage of 10 on e265c804, and `largest_last_output_updates_only…`. Script: `airframe_restart_inflates_missed_count`.

**Cost.** Two writes of at most 224 bytes to shared memory for each aircraft and frame, without a system call. Their time was not measured.
