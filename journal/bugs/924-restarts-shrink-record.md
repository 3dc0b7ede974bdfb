# Bug 924: with low free space, each restart deletes a quarter of the record

**Found by** an independent test of the fix of bug 1012. Restarts shrank a record from 17,088 to 8,276 KiB.

**Cause.** The lower limit of the bound is the largest size so far, and only the memory held it.

**Fix.** A deletion at that limit stores it in the name of an empty `.peak-size` file.

**Options.** An estimate from the current size either shrinks or grows the record with each restart.

**Limit.** A new record, after a change of the fleet or the law, does not inherit the file.

**Test.** `restarts_on_a_full_volume_keep_five_eighths_of_the_largest_size`.
