# Bug 1283: the record of an aircraft that has left a host is never deleted (open)

**Found by** an independent test. With `--max-record-mib 2`, two retired and two added aircraft, the record stayed at 2,500 KiB after a restart.

**Cause.** Only an aircraft with new blocks enforces its share. The writer counts the other aircraft's segments only in `earlier-records/`. The bound from the free space still stops the growth of the others.

**Not fixed.** Treating them like those of an earlier record would delete them first, although they can be the newest: an aircraft leaves a slow host right after an incident.
At a start they also can't be told from those of an aircraft that has yet to write, and the archive copies a series' last segment only at an orderly stop. The bound would have to delete by age across all series.

**Test.** `record_of_a_departed_aircraft_counts_toward_the_bound`, an expected failure.
