# Bug 68: only the first URL failed over after 0.5 s

**Found by** a model that tested the clients. After one refused connection the client waited 3 s for a paused replica, and the command
expired.

**Cause.** The short timeout was chosen by index 0.

**Fix.** Every URL but the last gets it.

**Test.** `every_replica_but_the_last_gets_the_short_timeout`. Script: `uplink_slow_failover`.

**Cost.** See [bug 184](184-uplink-slow-link-dead-replica.md), which the first version caused.
