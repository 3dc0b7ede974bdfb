# Bug 322: clients dated a command by an isolated replica's wrong clock

**Found by** a model that tested the clients. A follower restarted without its peers, 60 s behind. `gerrow uplink` took its time and failed over, and the majority
refused the fuel cut as expired. It was a remaining case of [bug 298](298-restarted-replica-uses-own-clock.md).

**Cause.** `/v1/gateway` needs no majority, and gave the machine's own time as the gateway's.

**Fix.** The reply has `clock_error` until the replica has the common clock. The command line and the console then ignore its time, and ask the next replica.

**Rejected by reading.** With status 503, a client that has only this replica's URL would not learn the others'. A first version inferred the state from `replica_states`, but a replica reaches a peer
before it has the median, and one that has lost its majority still has the right time.

**Tests.** `time_comes_only_from_a_replica_with_the_common_clock`, `test_issue_time_ignores_a_replica_without_the_common_clock`. Script: `isolated_replica_dates_command`, also with `--proxy`.

**Cost.** Other clients must read the new field.
