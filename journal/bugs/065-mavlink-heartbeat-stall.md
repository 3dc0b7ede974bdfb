# Bug 65: heartbeats stopped while a command waited

**Found by** a model that tested the clients, and one that tested the documented contracts. With a slow disk, a flying aircraft had no
heartbeat for 6 s.

**Cause.** The loop with the telemetry timer awaited each commit.

**Fix.** The port's task never waits for the journal. Other tasks store the frames and start the requests, in order (mavlink/queue.rs).

**Test.** `held_release_stops_neither_heartbeats_nor_a_fuel_cut`. Script: `mavlink_heartbeat_stall`.

**Cost.** Three more idle tasks for each aircraft.
