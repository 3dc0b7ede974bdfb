# Bug 184: on a slow link, the command line failed while one replica was down

**Found by** a model that tested the fixes of the clients. The fix of bug 68 caused it, with a round trip of 0.6 s.

**Cause.** Only the last URL had the long timeout, and that was the dead one.

**Fix.** After the last URL, the first that was late is tried again with the long timeout. A request to three paused replicas therefore
takes 3 s longer to fail.

**Test.** `slow_replica_is_used_when_the_last_is_down`. Script: `uplink_slow_link_dead_replica`.
