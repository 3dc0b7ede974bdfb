# On a narrow link, relayed statuses block Raft's heartbeats

An independent test found it, with 20 aircraft and 256 kbit/s to each follower: commands stopped while every replica was `healthy`.

**Cause.** The leader queued every status for each follower, on the connection of the heartbeats.

**Fix.** `StatusRelay` keeps the latest status of each aircraft, and sends within a window. A follower's echo acknowledges it, and the window halves when the round trip exceeds its base by 75 ms.
In the simulation at 160 kbit/s, a message's longest wait fell from 10.4 s to 0.24 s.

With real processes on a heavily loaded machine, one run each, 20 aircraft that were stopped so that they caused no events, and six submissions:

| Link | Before | After |
|---|---|---|
| 256 kbit/s | accepted in 0.1 to 0.5 s | accepted in 0.1 to 0.3 s |
| 170 kbit/s | another election, and none accepted | accepted in 0.2 to 0.4 s at the leader, and in 2.4 to 6.2 s at a follower |

**What failed.** The election's estimate of the round trip as the base: it rises by 40 ms a second, and so hid a standing queue of 1 s.

**Cost.** A link that is both narrow and long is used badly: at 160 kbit/s and 400 ms, 40 simulated aircraft got a status every 6 to 8 s.

**Limit.** The window does not cover Raft's own messages or the log. With flying aircraft on starved cores, the messages without statuses took about 70 kbit/s and the log 160 kbit/s, before headers. At 256 kbit/s that group lost its leader, also with the fix.

**Regression.** The window took jitter for a queue: [bug 912](912-jitter-starves-the-status-relay.md).

**Tests.** `statuses_build_no_queue_on_a_narrow_link`, and `wide_link_carries_every_status`.

`test_replicas_keep_their_leader_while_the_log_exceeds_their_link` is the expected failure for the limit.
