# A lane that died in a safe state hid the later ones

**Found by** a model that checked the clients' history under faults.

**How it showed.** Lane 0's machine died during a safe state. That state never ended in the events, and the next had none (`safe_state_events_lost`). In three campaigns one
`safe_state_entered` was stored twice.

**Cause.** A silent process keeps its reports about itself, and the safe state's key names lane 0. Lanes that had missed frames counted as absent, so that one report proved the state again.
The proof could also lapse and return within one safe state: a lane that learns of the new epoch from a peer before the surface's report withdraws its own for a moment. The scripted
test shows that this stores the entry twice; whether it caused the three cases is not known.

**Fix.** A lane's word that the surface has moved ends every lane's earlier report, and nothing else ends a proven safe state, except a flying status once its reporters are gone. A
withdrawal that is dated before its own entry only orphans it. The tester's proposal, to orphan lane 0's report like the others', is included, but alone it depends on the silence being
noticed before the other lanes' reports are due.

**Tests.** `lane_that_dies_in_a_safe_state_neither_prolongs_it_nor_hides_the_next` and `safe_state_is_stored_once_although_a_lane_withdraws_it_before_the_surface_has_moved`.

**Cost.** None.
