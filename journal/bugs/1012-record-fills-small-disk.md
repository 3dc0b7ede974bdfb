# Bug 1012: the flight record fills a small disk, and every command gets 503

**Found by** an independent test of b92710e, on a file system of 24 MiB.

**Cause.** The record's bound ignored the free space, and the journal shares the disk.

**Fix.** The supervisor reads the free space at each drain. Each aircraft's bound is its share of what the record could use, less a reserve of half of that, up to 4 GiB. A record on its own volume has no reserve.

**Options.**

- *Half of the volume's size.* That misses a large disk with little free space.
- *Always give way to other writers.* A runaway log would then delete the whole record, and still fill the disk. So the bound never falls below the size that the record has reached, or below 8 MiB.

**Cost.** A shared disk with under 20 GiB for the record retains less than before. With under about 16 MiB free, the record can still fill the disk.

**Test.** `record_leaves_half_of_a_small_volume_and_does_not_yield_to_another_program`.

**Regressions.** The fix caused bugs 923, 924 and 925.
