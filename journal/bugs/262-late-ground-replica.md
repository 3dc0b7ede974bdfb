# Bug 262: a late gateway host undid reported effects, and then repeated them

**Found by** a model that attacked the fix for [bug 150](150-two-hosts-wait-for-replica.md), whose regression it is.

**How it showed.** A release and a fuel cut were reported while the second onboard host was down. The airframe's host then started on an empty disk, 6 s before the gateway's. The valve opened, and the cargo was released again
when the ground replica replied (`late_ground_replica_undoes_effects`).

**Cause.** A write could skip the onboard replica, and a start could skip the ground replica after 4 s. The two did not intersect.

**Failed attempt.** An airframe on an empty disk that found an earlier flight waited for half of the ground replicas, with no timeout. The script passed, but [a start that finds no flight](333-blank-start-skips-ground-replica.md) skipped that wait.

**Fix.** The ground replicas are [removed](331-ground-replica-is-skipped.md). That entry has the test and the cost.
