# Bug 410: an anonymous submission waited for a majority before the leader took it

**Found by** a model that reran the scripts of fixed bugs. The original `full_disk_blocks_election` failed in its set-up, since a leader without followers appended nothing, and so did not report its full disk.
No promise was broken.

**Cause.** Since [bug 53](053-revoked-token-at-replica.md), each write waited for a Raft read of the tokens, also on a gateway without any.

**Fix.** At the leader, a submission without credentials goes straight to the driver. That refuses it if the tokens are in the journal, or in an edit of its own term, so no anonymous command follows the first
token in the log. A replaced leader commits nothing. If an earlier call may have stored the command, the refusal is a 503 with an unknown result. Requests with a token, and those at followers, wait as before.

**Tests.** `leader_refuses_an_anonymous_submission_once_a_follower_has_added_the_first_token`, `submission_gets_401_only_if_no_earlier_call_may_have_stored_it`. Script: `full_disk_blocks_election --submission`.
The first also passes without the driver's refusal, since the first `gerrow token add` waits up to 1 s for every replica's merge. So `driver_refuses_an_anonymous_submission_before_the_leader_has_merged_the_first_token`
fails the leader's merges with an invalid file until just before the request. Delaying the request's body showed nothing, since the server reads it before it checks the token. No test covers the refusal by a leader that has read the tokens from its journal alone.

**Cost.** A leader that does not yet know of its successor can answer an anonymous repeat of a final command, as it can an anonymous read.
