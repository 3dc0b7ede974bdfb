# Bug 1282: a lower bound deletes segments before the archive's first pass

**Found by** an independent test of the fix of bug 925. After a restart with a new archive and `--max-record-mib 1`, the first session was in neither place.

**Cause.** Only a trim waited for the archive. Whole segments went with the first block, a second before the first pass.

**Fix.** The configured bound deletes nothing until the first pass has ended, the disk is full, or the run has written five eighths of the bound.

**Cost.** The record exceeds a lowered bound for that long. A bound that comes from the free space does not wait, since a full disk blocks commands.

**Test.** `lower_bound_deletes_no_segment_before_the_first_pass_unless_the_archive_stalls`.
