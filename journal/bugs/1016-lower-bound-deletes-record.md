# Bug 1016: a lower `--max-record-mib` deletes the whole record

**Found by** an independent test of b92710e.

**Cause.** The writer deleted only whole segments, and the earlier bound had sized them. A host that got more aircraft had the same fault, since each share shrinks.

**Fix.** The writer punches a hole at the start of an oversized segment, and stores the hole's end in the first page.

**Options.** Keeping the segment until enough new data exists would exceed the bound by up to 2 GiB. Copying its tail needs free space, stalls the writer, and breaks the archive, which copies by offset.

**Cost.** One fsync for each cut. Without sparse files, the whole segment is deleted as before.

**Tests.** `lower_bound_keeps_five_eighths_of_it_and_the_latest_frames` and `segment_that_is_trimmed_during_a_read_is_no_damage`. `earlier_records_count_toward_the_size_bound` had asserted the bug, and now asserts both limits of the size.

**Regressions.** The fix caused bugs 923 and 925.
