# A follower's read takes up to seven round trips against fixed timeouts

An independent test found it, and `test_distant_replicas_elect_a_leader_and_fail_over[0.6]` failed once in CI with "did not catch up within 2.5s".
At a round trip of 0.6 s, a follower's search with a token took 3.0 to 4.0 s, and 20 of 24 searches during a failover got 503.

**Cause.** A follower's read barrier took two round trips. The token's barrier also waited for the one in progress, so it took up to four, against a timeout of 2.5 s. A failover takes about eight, and requests were held for 2 s.

**Fix.**

- The leader answers a follower's read at once. The two are a majority, and the follower ignores the answer if it has a later term. A replica that doesn't lead no longer forwards such a request.
- A token's check starts its own barrier, and shares only the read of the local journal. The replica's service batches the barriers: one is in flight until its confirmation or the next tick.
- `Group::run_until_deadline` adds eight times the round trip above 100 ms to each timeout. Nothing changes on a local network.

The search then took 1.8 s, and 24 of 24 during a failover got 200.

**Not built.** One barrier for the whole request would save one of the three round trips. The search must start after the leader's answer about its recovery, and so needs a second barrier in any case.

**Tests.** `read_takes_one_round_trip_at_every_replica`, `timeout_of_a_read_covers_a_failover`. `deposed_leader_confirms_no_read` guards the shorter barrier.
