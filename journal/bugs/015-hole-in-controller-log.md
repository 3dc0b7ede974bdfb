# A failed fsync left a hole in each controller's log

**Found by** a model that tested the product's use of the kernel and its libraries.

**How it showed.** After 3 s of write errors the logs were reported as healthy, and ended at that point after a remount. With the journal lost too, three executed releases gave 404
(`controller_log_hole_after_failed_fsync`, `write_error_then_crash_loses_releases`).

**Cause.** A controller syncs once a second, and the writer counted unsynced bytes as valid. After a failure it wrote only the last append again, while Linux had dropped the earlier ones.

**Fix.** Bytes stay in memory until they are synced, and all of them are written again after a failure. The retry syncs at once. A process that is killed during the failure
leaves pages that its successor can read and the disk lacks, so each start writes what it has read again, and syncs the directory. That is done in place, since a new file would need space.

**Tests.** `bytes_of_earlier_deferred_writes_are_written_again_after_a_failed_sync`, `entries_that_a_start_has_read_are_written_again`.

**Cost.** A start of a controller or an actuator writes its file once, on the storage thread. An actuator's first intent waits for that.
