# Over a narrow link between gateways, a replay made forwarded commands fail

**Found by.** An independent test of the fix of bug 992.

**Effect.** At 1 Mbit/s with a queue of 1 s, one client replayed about 3,000 commands of the other gateway. Of 10 forwarded fuel cuts, 1 to 4 got 503, and others took up to 3.1 s.

**Cause.** The replay shared one TCP connection with the commands and the probe, and could have 4 s of data in flight, against the probe's 3 s.

**Fix.** Event streams have a second connection, with a window of 64 KiB for each. A smaller window on the one connection would slow each large list, and HTTP/2's adaptive window also shrinks the connection's, which caused bug 991.

**Cost.** Twice the connections between gateways. A merged stream gets at most 64 KiB of another gateway's events in a round trip, instead of 512 KiB.

**Limit.** Each replay can still hold 64 KiB of the link's own queue, and a large list or page still precedes a forwarded reply (bug 992).

**Test.** `test_replay_over_a_narrow_link_delays_no_forwarded_fuel_cut`. Before the fix its first cut took 4.6 s, and the next ones got 503.
