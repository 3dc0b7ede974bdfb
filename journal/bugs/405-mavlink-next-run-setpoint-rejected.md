# Bug 405: a next run's setpoint was rejected if its frame 0 did not arrive

**Found by** a model that tested the MAVLink fixes. It was a regression from the fix of bug 400. A program restarted on a fixed port, and its new value was rejected for 5 s.

**Cause.** Only sequence number 0 started a new cycle, and that frame was lost or went to another aircraft.

**Fix and test.** Those of [bug 404](404-mavlink-shared-counter-setpoint-rejected.md): the earlier run did not skip the next run's numbers. Script: `mavlink_next_run_setpoint_rejected`.
