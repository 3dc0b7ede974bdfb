# Bug 923: a failed trim deletes the whole record

**Found by** an independent test of the fixes of bugs 1012 and 1016. With 4 MiB free and `fdatasync` failing, the record fell from 17,112 to 884 KiB.

**Cause.** The writer took every error of a trim for a lack of sparse files, and deleted the segment.

**Fix.** A failed trim restores the prefix, keeps the segment, and is retried when the excess has grown by half a segment.

**Cost.** The record exceeds its bound meanwhile. The segment is still deleted whole if the disk is also full, because that blocks commands, or if the configured bound is lowered without sparse files.

**Left on purpose.** Each remaining case is a choice between old history and free space. To wait for a successful pass would let a broken archive fill the disk, and a copy in place of a hole needs the space that is lacking.

**Test.** `failed_trim_keeps_the_segment_and_is_retried`. `lower_bound_deletes_no_segment_after_a_failed_pass` is the expected failure.
