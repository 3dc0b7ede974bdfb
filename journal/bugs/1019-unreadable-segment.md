# Bug 1019: `check` passes a record with an unreadable segment

**Found by** an independent test of b92710e: EIO hid a release that had executed twice.

**Cause.** The reader named the file, but gave the gap the cause of the restart beside it, "the host was down". A directory that could not be listed had the same effect, and an earlier record with an unreadable manifest was skipped.

**Fix.** An unreadable segment or directory is damage: `check` exits with 1, and `replay` with 2. An I/O error on both manifests of an earlier record is an error of every tool.

**Second fix.** An earlier record whose manifests were both absent or corrupt was still named and skipped, with exit code 0. Its segments are now damage too, until the operator moves them away.
The exception is a host that ended during its manifest's first write, which `manifest.tmp` shows.

**Not changed.** A read error still costs the rest of its segment.

**Tests.** `record_with_no_intact_manifest_is_kept_and_a_new_one_starts`, `unreadable_segment_of_a_killed_or_earlier_run_is_damage` and `unreadable_directory_or_manifest_of_an_earlier_record_is_not_taken_for_downtime`.
