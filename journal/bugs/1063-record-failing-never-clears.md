# Bug 1063: `record_failing` never clears on a follower's host

**Found by** an independent test of b92710e.

**Cause.** Only a written block cleared the error, and a follower records no events.

**Fix.** After a failed write, the writer tries an empty block each second. That block also marks the gap.

**Test.** `failed_write_is_retried_without_new_events`.
