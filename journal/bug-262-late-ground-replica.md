# Bug 262: a late gateway host undid reported effects, and then repeated them

**Found by** a model that attacked the fix for [bug 150](bug-150-two-hosts-wait-for-replica.md), whose regression it is.

**How it showed.** A release and a fuel cut were reported while the second onboard host was down. The airframe's host then started on an empty disk, 6 s before the gateway's. The valve opened, and the cargo was released again
when the ground replica replied (`late_ground_replica_undoes_effects`).

**Cause.** A write could skip the onboard replica, and a start could skip the ground replica after 4 s. The two did not intersect.

**Fix.** An airframe on an empty disk that finds an earlier flight waits for half of the ground replicas, with no timeout. An outcome needs the onboard replica or a majority of them. A first start, which finds no flight, does not wait.

A restored disk can't be told from one after a power cut, and still waits only 4 s. Otherwise no such aircraft could fly after a power cut while its ground link is down.

**Test.** `p2_airframe_on_an_empty_disk_does_not_continue_from_the_onboard_replica_alone`.

**Cost.** With two onboard hosts, an aircraft whose airframe has lost its disk doesn't fly until its gateway's machines reply.
