# Bug 448: a failover on a long ground link showed a flying aircraft as unreachable

**Found by** a model that followed a tester's lead. Six failovers on a short link showed nothing. At a round trip of 1.1 s, both of two showed `unreachable` briefly.

**Cause.** A new leader kept its predecessor's status for 1 s, and takes no heartbeat before a process has answered its challenge.

**Fix.** It shows `unreachable` only after 1.5 s, which exceeds the longest supported round trip.

**Test.** `new_leader_that_hears_nothing_shows_a_known_aircraft_as_unreachable_with_its_true_age` now has that time. Script: `failover_shows_unreachable`.

**Cost.** An aircraft that is lost during a failover is shown so 0.5 s later.
