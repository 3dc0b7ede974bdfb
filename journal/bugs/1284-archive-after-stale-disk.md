# Bug 1284: after a stale disk, the archive omits or splices flights

**Found by** an independent test that reverted `record/` to a snapshot. The next flight was not archived, or its tail was appended to another segment.

**Cause.** The reverted record keeps its name in the archive and uses segment numbers again. The copy compares only sizes.

**Fix.** Before its first pass, the supervisor compares each record with its copy. If that has a later segment, or one with other contents, the record gets a new directory.

**Cost.** Two small reads for each segment at a start. After a stale disk, what the host still has is archived twice.

**Test.** `record_on_a_stale_disk_is_archived_in_a_new_directory`.
