# A fleet that shrinks keeps its record above `--max-record-mib`

**Found by** a model that tested the flight record and its tools.

**Cause.** The bound was divided among the host's current aircraft, and each counted only its own earlier segments. Those of an aircraft that was removed,
or moved to another host, were never counted.

**Fix.** The writer counts them against the whole bound, and deletes the oldest as the current aircraft need the space. Deleting them all at the start
would have been simpler, but would lose records for which there is room.

**Test.** `size_bound_covers_the_earlier_records_of_removed_aircraft`.

**Cost.** While such segments exist, each block sums the sizes of all segments, in memory and in the record's thread.
