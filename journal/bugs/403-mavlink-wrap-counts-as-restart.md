# Bug 403: a shared sequence counter's wrap counted as a restart

**Found by** a model that tested the MAVLink fixes. It was a regression since e265c804. One MAVSDK client of 12 aircraft got `COMMAND_DENIED` for 28 to 30 of 240 calls, with no fault.

**Cause.** A sequence number up to 3 after a gap above 3 meant a new run. A counter that several aircraft share leaves such gaps at each port.

**Fix.** The gap must also exceed the numbers that the run has skipped in the last 5 s. Those before the link's first frame don't count, since they would hide a restart after a failover.

**Test.** `wrap_of_a_shared_counter_is_no_reset`. Scripts: `mavlink_wrap_counts_as_restart`, `mavlink_mavsdk_fleet_setpoint_denied`.

**Cost.** Such a client's real restart on a fixed port can go unseen, as on e265c804. That is U4 of [bug 402](402-mavlink-stale-frame-equals-new-request.md).
A gap that is larger than all recent ones together and ends at 0 to 3 still counts as a restart.
