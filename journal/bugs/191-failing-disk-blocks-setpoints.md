# With a failing airframe disk, no setpoint after the 64th was sent

**Found by** a model that tested the later fixes of the core. It came from [the fix for evicted outcomes](139-closure-backlog-leaves-unknown.md).

**How it showed.** While the airframe's fsync failed, the aircraft kept its 64th setpoint, with no alert (`failing_airframe_disk_blocks_setpoints`).

**Cause.** A lane confirms only a durable execution, so the surface answered for none, and the gateway held each new setpoint to protect those outcomes.

**Fix.** If the lanes report that the surface has flown past every such setpoint, the wait ends after 2 s and five ground round trips, and stays ended while that lasts. A surface that is paused
or unreachable has not flown past them, so its outcomes stay protected.

**Test.** `surface_that_flies_setpoints_and_confirms_none_gets_more_after_2_s`.

**Cost.** One wait of 2 s. Setpoints that are evicted before the disk recovers stay `unknown`, as in 829db40.
