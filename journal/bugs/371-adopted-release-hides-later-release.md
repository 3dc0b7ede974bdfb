# Bug 371: an adopted release hid a later one

**Found by** a model that tested the airframe. It was a regression of the fix for [bug 293](293-power-cut-reverses-effect.md).

**How it showed.** After it had adopted a release from `applied_effects`, an airframe started on a stale disk, with restarted physics and a late replica. `release_count` omitted an acknowledged release.

**Cause.** An adopted release has no sequence number, so a merge takes a release that only the other copy lists for that one. It did so for the rest of the flight.

**Fix.** The checkpoint stores the first release that started after the adoption, and only a lower sequence number can match an adopted release. A late replica's adoptions also precede every release of the running boot.
The total therefore never exceeds the real releases, and is exact wherever that order is known. [Bug 391](391-forked-copy-moves-valve.md) is the rest.

| Rejected, by reasoning | Why |
|---|---|
| Clear the adopted count once every replica is read | A replica's backup with that execution can be restored later, and would release the cargo again. |
| Order the releases by frame | Frames can [repeat after a power cut](107-frame-numbers-repeat.md), which is when adoptions occur. |
| Remove the adoption | Bug 293 takes one power cut, and this one three further faults. |

**Tests.** `p2_adopted_release_hides_no_release…`, `p2_release_that_a_late_replica_has_adopted_is_added_to_those_of_this_boot`, and the seeded `p2_late_replicas_add_each_effect_once…`. Script: `adopted_release_hides_later_release`.

**Cost.** Up to 11 bytes, and version 6 of the checkpoint. `page_of_version_5…` opens one of e265c804.
