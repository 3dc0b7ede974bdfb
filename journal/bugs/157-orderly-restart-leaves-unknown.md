# Bug 157: an orderly restart of all machines left waiting commands unknown

**Found by** a model that tested the fixes of the commands. It came with the fix for [bug 1](001-release-repeats-after-stale-replica.md).

**Cause.** After a clean stop only disks are left. A final checkpoint vouches for the actuators' boots that ended with it, but an actuator on another host
may have outlived the airframe, and been served by a later boot whose checkpoints a restore has taken back.

**Fix.** The actuator's host is a replica, and knows. When it stops with its actuators, it syncs its copy with their names, provided that no later boot of the airframe
has [sent it a datagram](190-unread-replica-blocks-fuel-cut.md). A start from a final checkpoint keeps the boots that such a copy lists,
also if that host returns later.

Keeping the copy in `/dev/shm` after a clean stop would have been shorter, but would not survive a reboot. 829db40 wrote no such names on several hosts, so
the upgrade from it should wait for open commands.

**Test.** `p2_orderly_restart_of_every_host_denies_only_for_the_boots_that_ended_with_it`.
Script: `orderly_restart_leaves_unknown`.

**Cost.** One sync for each aircraft at a stop.
