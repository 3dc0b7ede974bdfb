# Bug 391: a copy from another history moves the valve, or omits a release (open)

**Found by** the seeded test `p2_late_replicas_add_each_effect_once…`, which a model wrote for bug 371: the valve moved in 8 of 3,000 seeds, of eight restarts each. It was shown in virtual time only.

**How it shows.** The physics restarts, and the airframe starts on a stale copy, so the flight has two histories. One of them has an effect that only the physics has recorded. When an airframe later reads the other history,
that effect can be undone. An acknowledged one returns with a replica that has it.

**Cause.** `applied_effects` names no command, and counts from two histories can't be compared.

**Why these replies allow no fix.**

| The airframe has | One run | Another run |
|---|---|---|
| A copy with a cut and an engine restart; physics with one effect and a cut valve | The stale copy had the first cut, so the acknowledged restart must be restored. | The stale copy had no effect and a new cut followed, so the valve must stay cut. |
| A copy with one adopted release, and one with one execution | The execution is the adopted release: the total is 1. | The physics restarted between them: the total is 2. |

The airframe keeps the acknowledged valve and the lower total, since a higher one would release cargo with no command. A fix needs a server that stores the identities of the effects, which is a new version of the interface.

**Failed attempt.** A merge raised `effect_count` for each level that it changed. That fixed seed 2757, and hid an engine restart in seed 719. It was undone.

The seeded test's checker accepts the valve of a copy whose boot never gave its levels to the current model. Seed 2757 is outside that exception, and still fails; the default run has 96 seeds.

**It is not a regression of bugs 370 to 372.** Both tests below fail with the same messages on the source of e265c804, with the level checker off.

**Expected failures.** `p2_valve_keeps_its_level_after_two_stale_starts_from_different_histories` and `p2_release_that_a_late_replica_has_adopted_is_added_to_those_of_an_earlier_boot`.
