# Bug 1062: `submitted` is recorded after `signed`

**Found by** an independent test of b92710e. The report's latency omitted the first commit, a third of a release's time.

**Cause.** A service records a submission when it commits, and signs a command before that if nothing is ahead of it.

**Fix.** The latency counts from the earlier of the two, and `explain` shows the submission no later than the signature.

**Not changed.** The event keeps the time of its commit, so `export` has the old order, and a command that waits in a queue still omits that commit. Dating it back needs the request's time in the commit path.

**Test.** `submission_that_is_recorded_at_its_commit_counts_from_its_signature`.
