# Bug 292: after a failover, the replicas answered 503 for as long as clients polled

**Found by** a model that tested the core under load, with replicas 400 ms apart and 10 reads a second. A fuel cut was blocked. The fix of [bug 53](053-revoked-token-at-replica.md) had caused it.

**Cause.** A merge of the token file ran inside the request that held the lock, under that request's timeout of 3 s. Once the queue was 3 s long, each holder had less time left than a merge takes, so none ever ended.

**Fix.** The merge is a task of its own, with its own timeout, and serves every request that arrived before it.

**Test.** `requests_succeed_again_after_a_merge_that_outlasted_their_timeout`, in virtual time. Script: `token_check_livelock`.
