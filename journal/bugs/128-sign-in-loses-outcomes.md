# Bug 128: a sign-in after a failover lost the tab's outcomes

**Found by** a model that tested the clients and connectors. An `unknown` release was no longer listed.

**Cause.** A sign-out or a 401 loaded the page from the replica that had replied last, whose origin has another storage.

**Fix.** The page signs in again without loading. The old session's store sends and stores nothing more.

Passing the commands in the URL was rejected, since a link could then make the page send one.

**Test.** `test_outcomes_outlast_a_sign_in_while_the_replica_that_served_the_page_is_paused`. Scripts:
`sign_in_after_failover_loses_outcomes`.
