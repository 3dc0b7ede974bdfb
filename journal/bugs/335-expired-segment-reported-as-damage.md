# A segment that the size bound deletes during a read is reported as damaged

**Found by** a model that tested the record's tools, as a lead. The test below reproduces it.

**How it showed.** A reader of a running fleet's record said `can't be read` and `restore it from a copy` for intact segments that had expired.

**Cause.** The writer truncated an expired segment to make its marker, which cut off a reader that had it open. The reader also took every listed segment that it could not open for damage.

**Fix.** The writer creates the marker and unlinks the segment. The reader skips a segment that no longer exists, and the gap that follows gets its cause as any other.
Only if the marker can't be created is the segment still truncated.

**Test.** `segments_that_the_size_bound_deletes_during_a_read_are_no_damage`.

**Cost.** None.
