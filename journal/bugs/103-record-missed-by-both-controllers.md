# Both controllers could miss a record whose outcome was shown

**Found by** the project's own campaigns and simulator, and listed by a model that read the journal.

**How it showed.** In a burst of refusals, or on a lossy link, both controllers missed a record. After the journal's loss its ID gave 404, and after a waiver its retry executed.

**Cause.** Nothing was acknowledged. Replicas waited for no copy, and a single gateway compared the sequence number of each controller's head, which a later record raises
whether or not the earlier one has arrived. The outcome of a signed command was sent only after it had been shown.

**Fix.** A controller confirms each rejection that it gets, by its mark. The gateway sends the record until the running controllers have, and only then shows the final
state. A signed command's copy has its outcome, and is sent once its device has closed it. Resends share the inquiries' pace of 200 a second, so a burst drains without
muting the gateway. An executed command needs nothing new: the controller that delivered it has logged it. A record whose child is missing is still found, as a head.

So a record that both controllers lack has had no final state. Its loss can still leave a gap that needs a waiver, and that waiver gives up an ID which never executed.

**Test.** `rejection_is_final_only_once_a_controller_has_confirmed_its_own_record`.

**Cost.** One more ground round trip before a signed command is `lost` or `refused`. The heartbeats that were requested for the comparison are gone.

## Old setpoints

**How it showed.** The controllers kept only 12,288 setpoints. After 14,000 and the loss of the journal, the first ID got 503 until a waiver, after which it would have executed again
(`old_setpoint_after_journal_loss`). Keeping them all in memory would have made [its growth](113-memory-growth.md) worse, so the two have one fix.

**Fix.** A compaction now keeps the old file as a segment, `entries.1` and so on, and begins the new one with what is in memory and the log's heads and missing parents. A start reads only that file. The memory has
each chain's newest 512 records and those without an outcome. Anything older is read by a thread of its own, so no frame waits, and that includes writes which a failing disk has not taken.

| Invariant | Why |
|---|---|
| No denial and no empty page comes from memory while the disk may know better. | The gateway takes those as proof, for `lost` and for a waiver. A restored journal sends its old head without the outcome, so an entry in memory can say less than the disk. |
| A parent that is not in memory is looked up on the disk before it is requested. | A merge names old records, and each restore would otherwise copy the whole history again. |
| After a start, the log walks its chains through the segments in the background. | A start used to find any damage in the log. What a damaged or deleted segment has lost is refilled. |
| A rotation that fails appends instead. | The old file is the only copy. |

**Rejected.** One file that is never compacted needs no new mechanism, but a start reads and rewrites all of it. SQLite would need its own handling of failed syncs, damage and copies.

**Tests.** `scenarios/old_records.rs`, `read_finds_the_records_of_every_segment…` and `memory_and_the_newest_file_hold_only…`, which replaces the test of the old eviction.

**Cost.** A controller's disk grows with every command, without a bound, and an empty controller is `starting` until it has copied the whole history, at about 1,500 records a second. A lost journal is fetched whole too, at 64 records
for each round trip, so restore a backup first. Earlier builds can't use the segments. Setpoints that they have already evicted come back from the journal.
