# Bug 53: a revoked token worked at a replica that lagged, and in a replay

**Found by** a model that tested the clients. A follower that resumed after a pause released cargo for a token that was revoked 5 s earlier.
A stream that was replaying went on for 16 s after its revocation.

**Cause.** A replica waited for the group's tokens once, and then trusted a cache that a poll refreshed. The stream checked its token only
in a branch that a replay never reaches.

**Fix.** A request waits for a merge with the journal that started after it arrived; concurrent requests share one. That covers reads too.
Only `/metrics` and `/v1/gateway`, which must be able to report a lost majority, fall back on the last known tokens after 250 ms, and reads
of a gateway that requires no token don't wait. A stream checks its token before an event if 0.75 s have passed, against a merge of at most
that age.

**Rejected by reasoning.** A check at the leader saves the round trip, but covers no read.

**Test.** `token_change_applies_at_every_replica_when_the_command_returns` (tests/replicas/tokens.rs) and
`stream_ends_after_a_revocation_while_it_replays`. Scripts: `revoked_token_at_replica`, `revoked_stream_in_replay`.

**Cost.** With replicas, one or two Raft reads for each write and each authenticated read. A follower with a slow disk answers them only
once it has applied the log, or with 503.

The first version read the tokens with the permits of clients' look-ups, so slow look-ups could give any submission a 429. Values now have
their own permits, which the tests of handle/write_tests.rs check with every other permit taken.
