# Bug 928: the archive keeps a stale write-failure marker

**Found by** an independent test of the fix of bug 1021. After a disk was full for 4 s, `check` reported a second violation only on the archive.

**Cause.** The archive copied the marker, and kept it after the writer had removed it.

**Fix.** Each pass removes the markers that the source no longer has.

**Test.** `archive_drops_the_write_failure_marker_after_a_successful_write`.
