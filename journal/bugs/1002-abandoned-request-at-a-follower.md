# A request whose client has gone stays alive through a follower

An independent test found it: an engine restart was held at the leader, its client disconnected from the follower, and the restart executed after a later fuel cut.

That trigger no longer worked, since a follower sends a `Withdrawal` on its next tick. With the follower killed instead, the restart was still stored in 2 of 2 runs.

**Cause.** The leader held a call until it was told otherwise. By reading, there were four more ways in which it was not told in time:

- The withdrawal waited up to 25 ms for a tick, and the next call overtook it. Between gateways, it waited up to 10 ms.
- After a reconnection the follower forgot its calls, and so never withdrew them.
- A request whose client had closed its side, which is all that a TCP relay shows, went on waiting for a leader, and was repeated at the next one.
- Such a request also went on waiting for the link to another gateway.

**Fix.** The leader withdraws all calls of a follower whose connection ends or is replaced, and the follower repeats those whose clients still wait. A follower sends its withdrawals before any later call, and for each call that it forgets.
A withdrawn request goes to no leader that was elected later, is not repeated, and does not wait for another gateway.

**Cost.** A client that closes its sending side before the reply gets 503 during a failover.

**Limit.** The leader notices a paused or partitioned follower only after 1 s. A request that it releases in that time is stored.

**Tests.** `test_request_that_is_abandoned_at_a_follower_is_not_stored`, the two of `replication/service/tests.rs`, and `withdrawn_request_goes_to_no_later_leader`. The wait for another gateway has no test.

**Why the limit stays.** The leader can't tell a paused follower from a slow one. It would have to ask the follower before it stores each held request, and the client can still leave during that round trip. `issued_at_ms` closes the case, since a later fuel cut then supersedes the restart.

Since the fix of [bug 1521](1521-held-restart-undoes-a-later-fuel-cut.md), a later fuel cut also supersedes an undated restart that the leader holds. `test_request_that_is_abandoned_at_a_paused_follower_is_not_stored` is the expected failure.
