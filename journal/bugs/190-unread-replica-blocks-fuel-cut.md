# Bug 190: a paused replica beside the valve's actuator blocked its fuel cuts

**Found by** a model that tested the later fixes of the core. It took a paused device process on the actuator's host, and a restart of the airframe meanwhile.

**Cause.** The fix for [bug 157](157-orderly-restart-leaves-unknown.md) started no effect before the airframe had read that replica, so that the replica could never
vouch for a boot that a later airframe had served.

**Fix.** Nothing waits. The replica checks instead: a restarted airframe's first datagrams have no echo, and stay in a paused process's socket. A replica that has read one
since its last checkpoint vouches for nothing at its stop.

That is a little weaker. If every datagram to the device process is lost while the actuator on the same host gets its replies, that host then stops cleanly, and all the other
copies are restored from the earlier clean stop, the device denies an execution. The gateway still asks both controllers for its receipt first.

**Test.** `p2_effect_starts_although_the_replica_beside_its_actuator_has_never_replied`, `p2_restart_of_a_peer_shows_although_none_of_its_datagrams_is_accepted`.
Script: `unread_replica_blocks_fuel_cut`.

**Cost.** None.
