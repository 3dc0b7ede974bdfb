# One aircraft's gap and dead controller blocked the whole fleet's typed IDs

**Found by** a model that tested the fixes of the commands. It came with the second fixes for [reused IDs](031-id-reused-during-gap.md) and [delayed attempts](025-delayed-first-attempt.md).

**How it showed.** Aircraft 0 had an old, waivable gap. One of its controllers was paused and the gateway restarted. A typed ID for aircraft 1 then got 503 for as long as the pause lasted, and an undated generated ID for
aircraft 0 was never sent (`old_gap_with_dead_controller_blocks_fleet`).

**Cause.** Both waited for each controller's answer, without a bound. That both had denied the record to an earlier boot is not in the journal.

**Fix.** Another aircraft's gap counts only while its fetch advances, and ends 3 s after its last step. That takes back the part of the earlier fix that waited for a silent controller, since a fleet without typed IDs is worse than a
missing 409. A gap that this boot has not advanced likewise holds a generated ID only until the recovery stalls. The 503 now advises `issued_at_ms` too.

**Tests.** `gap_holds_other_aircraft_s_ids_only_while_its_fetch_advances` and `old_gap_and_a_dead_controller_hold_neither_other_aircraft_nor_an_undated_generated_id`.

**Cost.** An ID can again be reused while its own aircraft's fetch is stalled. An undated first attempt that is delayed across two starts, with its retry's controller silent, executes again.
