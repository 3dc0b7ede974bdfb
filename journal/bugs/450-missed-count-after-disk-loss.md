# Bug 450: `missed_frame_count` ignored new missed frames after the aircraft's disk loss

**Found by** a model that tested the fix of bug 442. The count was 400, still 400 after a safe state of 3 s, and 149 after a gateway restart.

**Cause.** The gateway kept the maximum of all reports, although the surface's counter had restarted at 0.

**Fix.** The monitor and a new leader take the maximum only within one `first_epoch`. The invariant: once the surface has applied an output with a new memory, the gateway shows that memory's count.

**Tests.** `missed_frames_are_counted_after_the_surface_loses_its_memory`, `missed_frame_count_is_inherited_only_within_its_epoch`. Script: `missed_frames_hidden_after_aircraft_disk_loss`.

**Cost.** The count decreases at the disk loss, and not at the gateway's next restart: [bug 453](453-disk-loss-resets-missed-count.md).
