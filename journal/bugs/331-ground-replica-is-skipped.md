# Bug 331: adding a third onboard host undid acknowledged effects

**Found by** a model that tested the operator's tools. It was a regression of the attempt at [bug 150](150-two-hosts-wait-for-replica.md), and no release had it.

**How it showed.** A release and a fuel cut were `executed` while the second of two onboard hosts was down. The fleet then got a third, and the first started 8 s late or on an empty disk. The valve opened, and the late host released the cargo again.

**Cause.** The effects' second copy was a ground replica, which a fleet with three onboard hosts never reads. `keygen` required no move, since it counted on the second onboard host's copy.

**Fix.** The ground replicas are removed. Every rule that counts a checkpoint's copies would have had to know of them, and three had not.

**Tests.** `p2_effect_is_not_reported_from_the_airframe_s_disk_alone`, and the script `third_host_drops_ground_replica`, which fails without the fix. It passes because the commands are no longer acknowledged: physics without
`applied_effects` still gets the earlier levels, which is [bug 293](293-power-cut-reverses-effect.md).

**Cost.** Bug 150 is open for every fleet with two onboard hosts.
