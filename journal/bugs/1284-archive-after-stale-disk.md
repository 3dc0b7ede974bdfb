# Bug 1284: after a stale disk, the archive omits or splices flights

**Found by** an independent test that reverted `record/` to a snapshot. The next flight was not archived, or its tail was appended to another segment.

**Cause.** The reverted record keeps its name in the archive and uses segment numbers again. The copy compares only sizes.

**Fix.** Before its first pass, the supervisor compares each record with its copy. If that has a later segment, or one with other contents, the record gets a new directory.

The first version took the zeros that a power loss leaves for other contents, and split the archive; an independent test found that. They now count as equal.

`archive-name` was not synced, so a power loss in its first 30 s also gave the record a new directory. It is now synced before its first use.

**Cost.** Two small reads for each segment at a start. After a stale disk, what the host still has is archived twice.

**Test.** `record_on_a_stale_disk_is_archived_in_a_new_directory`, and `test_power_cut_after_the_first_archiving_keeps_one_directory`.
