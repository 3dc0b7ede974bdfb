# Bug 62: setpoints crowded out a MAVLink fuel cut

**Found by** a model that tested the clients. Setpoints at 8 Hz filled a shared system ID's list of receptions, and a flood of four commands
filled the port's table.

**Cause.** Both limits were shared by all commands. The port also handled one request at a time, so a release that was held for a gap held
up a cut for 5 s.

**Fix.** Each limit is now for one `MAV_CMD`, and the receptions also for one sender. Setpoints have their own log of frames. A fuel cut
that has waited 0.5 s ends the requests before it as unknown, except its own re-arm. They are dropped and not overtaken, so a held engine
restart can't be stored after the cut.

**Test.** `flood_of_other_commands_leaves_a_slot_for_a_fuel_cut`, `fuel_cut_is_blocked_by_no_stored_reception_of_a_setpoint` and
`held_release_stops_neither_heartbeats_nor_a_fuel_cut`. Scripts: `mavlink_shared_id_flood`, `mavlink_transaction_flood`.

**Cost.** A request that was ended must be repeated.
