# Bug 260: a restart of the airframe caused a safe state without an event

**Found by** a model that followed an earlier tester's lead. It killed, paused and cut off the airframe's host 90 times, and compared the physics' safe outputs with the stored events.

**How it showed.** A quick restart within a second of an earlier safe state gave the physics the safe output for 2 or 3 frames, with no event and so no alert. In other restarts the event was dated up to a second early.

**Cause.** A lane dates a safe state from the surface's last output, and a restarted surface reports that of its checkpoint. The gateway takes an entry that is dated before the end of the previous safe state for a late report of
that one, and drops it. After a power cut the checkpoint can be minutes old.

**Fix.** A lane uses the latest output that any report has shown it. A lane that has restarted too has no such report. If it has booted since the previous safe state ended, the gateway takes its entry for a new one, and dates it
after that end.

The reported case, 1.6 s at the physics, was not reproduced, and its run was not kept. Its checker accepts only an event of the last 3 s, and a host that is down for longer has its event before that.

**Tests.** `p5_safe_state_of_a_surface_that_restarts_on_an_older_summary_follows_its_last_reported_output` and `safe_state_that_a_restarted_lane_dates_before_the_end_of_the_previous_one_is_stored`.

**Cost.** None.
