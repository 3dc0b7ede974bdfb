# Three replicas lost commits after a failed fsync

**Found by** a model that tested the operator's procedures.

**How it showed.** After a write error on each replica, five later acknowledged commands were on no disk (`failed_fsync_on_all_replicas`).

**Cause, fix, test and cost.** Those of [bug 14](014-commits-after-failed-fsync.md).
