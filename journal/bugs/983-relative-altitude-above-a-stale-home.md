# A relative altitude was added to a stale home

An independent test set `ELEVATION` to 1500 m, got the reply, and uploaded waypoints at 300 m above home. The aircraft got 400 m, by the old home.

**Cause.** The port converted the items with a copy of its replica's status, which it refreshed every 200 ms. The default airspeed had the same source.

**Fix.** The port only parses the items. The leader converts them, in the step in which it accepts the command. If an open command would change the result, the upload waits for its outcome.

**Cost.** A value out of range gets `MAV_MISSION_DENIED` instead of `MAV_MISSION_INVALID`, with the same text.

**Test.** `test_relative_altitude_is_above_the_acknowledged_home`.
