# Bug 342: the repair of a damaged log segment omitted receipts

**Found by** a model that tested the core.

**How it showed.** One bit flipped in a controller's segment. After the repair, and the loss of the journal and the other log, an `executed` setpoint was `unknown` (`repaired_segment_lacks_receipt`).

**Cause.** A segment is read up to its first damaged entry, so a command can survive without its receipt. The scrub and the refill counted any entry on the disk as held.

**Fix.** Both count a record that is not in memory as held only with its outcome. Any other is requested like a missing parent.

**Failed attempt.** Adding those records to `missing_outcomes` did not make the script pass, because of [bug 430](430-repair-stops-at-pinned-receipt.md). It also repaired only 48 outcomes a second, while the controller was `healthy`.

**Test.** `repair_restores_the_outcomes_that_a_segment_has_lost`.

**Cost.** Setpoints that never get an outcome, beyond the 12,288 in memory, are copied again after each start of a controller.
