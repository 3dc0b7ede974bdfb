# Bug 371: adopted release hides later release

**Found by** a model that tested the airframe. This bug is **open**, and has a fix left to try. Script: `adopted_release_hides_later_release`.

**How it shows.** After it has adopted a release from `applied_effects`, an airframe starts on a stale disk, with restarted physics and a late replica. `release_count` omits an acknowledged release.

**Cause,** by reading. A regression of the fix for bug 293: the merge subtracts the adopted count from an unrelated release.
