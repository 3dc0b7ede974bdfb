# Bug 240: replacing machines drops a removed aircraft's data

**Found by** a model that tested the operator's tools, as a lead, and confirmed by the [randomized sequences](221-replaced-host-with-added-aircraft.md).

**How it showed.** An aircraft was removed, and its machines were replaced one at a time, with no move reported. When it was added again, its logs and
its checkpoint had left with those machines.

**Cause.** Layouts were compared only by the aircraft that both had. `move-data` also kept a removed aircraft's data in one place, on the first host.

**Fix.** A removed aircraft keeps the hosts that the arithmetic gives it, and `move-data` puts its data there. None of its processes runs to fill a new
machine's copy, so a change survives only if those hosts stay the same. My first rule allowed dropping one of them, which lost the last copy after an
earlier loss of a disk.

**Test.** `host_with_a_removed_aircrafts_data_is_not_replaced_without_a_move`, and the randomized sequences.

**Cost.** While the fleet has fewer aircraft than in an earlier run of `keygen`, replacing an onboard machine under a new name needs a move. Adding the
aircraft again after a move no longer needs a second one.
