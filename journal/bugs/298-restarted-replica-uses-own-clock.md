# Bug 298: a restarted replica dated commands by its own wrong clock

**Found by** a model that tested the core under load. A follower whose clock was 60 s behind restarted, and a fuel cut through it was refused as expired. It was a remaining case of bug 108.

**Cause.** The replicas exchange their clocks every 200 ms, and a replica served before it had its peers'.

**Fix.** A submission waits until the median is known: from both peers, or from one that agrees with this machine. If the second stays away, the wait ends 1 s after the replica has a leader. `/v1/gateway` waits too,
for at most 0.8 s, since clients take their times from it.

**Tests.** `submission_is_not_dated_before_the_replica_has_the_common_clock`, `one_peer_gives_the_median_only_if_it_agrees`. Script: `restarted_replica_uses_own_clock`.

**Cost.** About 0.2 s more until a restarted replica takes commands. With two differing clocks and the third replica down there is no median, and each uses its own.
