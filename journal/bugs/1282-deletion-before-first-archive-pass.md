# Bug 1282: a lower bound deletes segments before the archive's first pass

**Found by** an independent test of the fix of bug 925. After a restart with a new archive and `--max-record-mib 1`, the first session was in neither place.

**Cause.** Only a trim waited for the archive. Whole segments went with the first block, a second before the first pass.

**Fix.** The configured bound deletes nothing until the first pass has ended, the disk is full, or the run has written five eighths of the bound.

**Cost.** The record exceeds a lowered bound for that long. A full disk blocks commands, so a bound that comes from the free space waits only until the run has written as much as it leaves free.
What is deleted after that is [bug 923](923-failed-trim-deletes-record.md)'s choice.

**Tests.** `lower_bound_deletes_no_segment_before_the_first_pass_unless_the_archive_stalls`, and `bound_from_the_free_space_awaits_the_first_pass_until_half_of_that_space_is_used`, which archived 45,000 of 60,000 frames before.
