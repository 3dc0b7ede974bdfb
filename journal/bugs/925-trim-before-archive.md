# Bug 925: a short lack of free space deletes data that the archive never gets

**Found by** an independent test of the fixes of bugs 1012 and 1016. After 2 s with 6 MiB free, the archive lacked the first quarter of the flight.

**Cause.** The writer closed and trimmed a segment in one call, and the archive copies only closed segments.

**Fix.** A trim waits for one whole pass of the archive, successful or not.

**Options.** Copying the current segment could copy a failed write that the writer then replaces.

**Cost.** With an archive, a trim frees space two passes later, about 4 s plus the time to copy. If the pass fails, the trimmed data is not archived.

**Test.** `segment_is_trimmed_only_after_the_archive_has_copied_it`.
