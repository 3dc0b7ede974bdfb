# Bug 467: one pause flagged both constant sensors as frozen

**Found by** a model that tested the fix for [bug 462](462-flagged-sensor-hides-second.md), of which it is a regression. We had seen the case, and wrongly accepted it as a cost.

**How it showed.** Two sensors were constant and the third drifted. After a pause of 0.4 s of one constant sensor, the law followed the third for good (`sensor_pause_flags_constant_sensors`).

**Cause.** The pause got the other constant sensor flagged, which then no longer confirmed the paused one.

**Fix.** A sensor that was flagged during its peer's absence still confirms that peer.

**Test.** `sensor_that_was_flagged_in_its_peer_s_absence_still_confirms_that_peer`.
