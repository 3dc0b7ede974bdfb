# Bug 392: a late replica never restored an executed fuel cut

**Found by** a model that attacked the fixes of bugs 370 to 372. Its script showed a regression of those.

**How it showed.** The airframe started without an acknowledged fuel cut, whose replica was down. A release never reached the physics, and the host restarted twice. The replica returned, and the valve stayed open.

**Cause.** A forgotten effect stayed in `effect_count`, so the physics received that number and reported it. Each later start subtracted one from its own count, and took the difference for an effect on the valve that was newer than the replica's.
The fixes made that comparison after an orderly stop too. On the source of e265c804, the deterministic test below fails for a lost fuel cut.

**Fix.** `effect_count` excludes a forgotten effect, and a merge excludes the other copy's unconfirmed one. The subtraction is removed. An effect that the physics has failed keeps its number.

**Failed attempt.** The subtraction applied only if the forgotten effect's own level differed. That left 6 of 1,000 seeds failing. From reading: a merge at the start also makes the valve differ, so a lost engine restart undid the cut.

**Tests.** `p2_effect_that_the_physics_never_received_hides_no_acknowledged_fuel_cut`, and the seeded `p2_replica_restores_its_effects_after_several_restarts_and_lost_requests`, which failed in 40 of 1,000 seeds, two of them among the default 96,
and now in none. The earlier seeded tests had no orderly stop. Script: `unknown_release_discards_fuel_cut`, also with `--empty-disk`.

**Cost.** A server without `applied_effects` can get a forgotten effect's number again, as it already could that of an effect that was never synced. [Bug 372](372-failed-effect-number-is-reused.md) covers a failed one.
