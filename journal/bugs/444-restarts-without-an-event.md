# Bug 444: a restart of the device process or of the gateway had no `restarted` event

**Found by** a model that tested the core under faults (`airframe_and_gateway_restarts_have_no_event`).

**Cause.** Only the processes on the bus were observed.

**Fix.** A restarted surface fences each lane anew, and skips at least 4,096 epochs. A lane that sees both reports that epoch, by which the gateway also recognizes the other lanes' reports. A boot ID in the surface's
report would have changed the interface of users' drivers.

The leader already has each replica's boot, and now stores it with the event. A replica's Raft node also boots again after a download of the journal, so the boots of one process are now consecutive.

**Tests.** `lanes_report_the_surface_s_restart_and_not_their_own_as_one`, `each_restart_of_the_surface_has_one_event` and `replica_s_restart_has_one_event_and_its_download_of_the_journal_has_none`.

**A changed test.** `test_past_restart_and_safe_state_are_found_after_a_gateway_restart` now expects the gateway's event, and waits until its filter has removed that row.

**Cost.** Part of wire version 6, and one journal write for each start of a replica.

**Limits.** Nothing witnesses a boot that ends before it has answered a lane, or before there is a leader. A start on an empty journal, or of a surface without memory together with all lanes, looks like the first.

**A related lead did not repeat:** that 7 of 13 kills on one host gave no event. In four fleets on one host, each of 12 onboard processes was killed, 0 to 1 s apart. Three of them were then killed 26 times each, 0.3 and 1.2 s apart.
All 126 kills had their event.
