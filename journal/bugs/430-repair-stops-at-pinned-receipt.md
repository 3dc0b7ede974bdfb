# Bug 430: the repair of a damaged log segment omitted whole records

**Found by** a model that worked on [bug 342](342-repaired-segment-lacks-receipt.md). It is a regression of the fix for bug 316.

**How it showed.** One bit flipped in a controller's segment, and the controller became `healthy`. After the loss of the journal and the other log, the gap never ended (`repaired_segment_lacks_receipt`).

**Cause.** The scrub handed a lost record to the refill and forgot it. The refill ends at a parent that is in memory. That was rare while the memory held only the newest records, but bug 316's fix pins 128 receipts of
any age. A page that ended at one of them ended the repair, and nothing looked below it.

**Fix.** A lost record stays in the scrub's set until it has arrived, and the scrub goes on from there. The invariant is that the scrub reads every ancestor of the log's heads from the disk, whatever the refill does.

**Wrong guess.** The failure was first seen beside an attempt at bug 341, which was suspected and held back. It occurs without that change.

**Test.** `repair_continues_below_an_old_record_that_is_in_memory`, in which 16,458 of 20,000 records stayed lost.

**Cost.** Each repaired record is read back once.
