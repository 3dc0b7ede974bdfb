# Bug 293: a power cut just after an effect reverses it at the physics

**Found by** a model that tested the core under load, and then with a delayed fsync. It is **fixed for physics that reports `applied_effects`**, as the JSBSim bridge does, and open for any other. The first fix caused [bug 312](312-intent-executes-late.md), and was undone.

**How it shows.** External physics has cut the fuel when the airframe's host, and its replicas', lose power. After the restart the valve opens again with no command. The command stays `unknown`, and was never acknowledged.
With two onboard hosts an effect waits for no replica, so the loss of the airframe's disk, or its move, does the same. A late replica that has the effect then brings it a second time.
So does an orderly stop during an effect, if the airframe's machine is then replaced: the replicas hold the effect only as prepared, as they do if it was withdrawn. A tester saw such levels once, and
`p2_replacement_of_the_airframe_s_machine…` shows the reversal in virtual time, and that the key prevents it.

**Cause.** An effect starts when its checkpoint is only in memory. The restarted airframe sends its older levels, and a reply doesn't show the physics' own. The built-in model is not affected: it goes back with its checkpoint.

**The attempt.** Before an effect, the airframe synced an *intent* with the new levels, for at most 30 ms. A start without proof sent it with a past deadline, so that physics which had that `effect_count` kept the effect,
and any other failed it. The script and the test passed. A tester then found three defects:

| Defect | Cause |
|---|---|
| A cancelled release executed 6 s late (bug 312). | `effect_count` is optional, and a server without it takes the intent's levels. |
| A second restart still opened the valve (bug 313). | A start with proof dropped an inherited intent. |
| So did a power cut after fuel cuts on 24 aircraft. | The 30 ms included the wait behind other aircraft's syncs. |

**Why there is no fix without the key.** A synced intent is the same on the disk whether the power failed just before the request or just after it. A server without `effect_count` gives the same replies in both runs, since
ordinary frames advance its step too. The next request must carry levels: the old ones reverse the effect in one run, and the new ones start it late in the other. The airframe can't tell which kind of server it has.

**Fix.** Only the server knows whether it got the request, so its reply now says so. A start without proof repeats its stored step with a past deadline, so that the server only answers, and adopts the effects that it lacks.
Nothing is sent that the server doesn't already have, so nothing starts late. The command stays `unknown`, since the reply doesn't name it.

| Rule | Otherwise |
|---|---|
| The stored step stays in the checkpoint until the server replies. | A second restart sends a higher step with the old levels. |
| A late replica's releases count against the adopted ones. | One release is added twice. [Bug 371](371-adopted-release-hides-later-release.md) limits this rule. |
| The query is late on any clock, and releases are adopted at any step and `effect_count`. | A copy whose step or count is ahead of restarted physics takes releases back. |
| The valve is adopted only if a lost effect was neither a release nor failed. | A restarted server's initial valve replaces an acknowledged fuel cut. |

**Tests.** `p2_power_cut_of_every_host_changes_no_level…`, `p2_unsynced_effect_survives_a_second_restart…`, `p2_valve_is_adopted_only…` and the seeded `p2_levels_of_physics_that_reports_its_effects…`. Script: `power_cut_undoes_unconfirmed_effect --applied-effects`.

The seeded test first checked a server's first session only, since the levels jumped in 14 of 3,000 seeds across sessions. Its server kept the old levels in a new session, unlike the bridge. With that corrected, and bugs 370 to 372 and 390 fixed,
4 of 3,000 seeds jumped, each by a merge of confirmed effects. In one a replica restored a fuel cut. In three, the restored backup of a session that had begun without all replicas added its releases, as such a session must.
The test now covers every session: a level may change without an effect only to restore a real one.

**Cost.** Up to 31 bytes in the checkpoint. After a start without proof, the physics advances one reply later.

**Expected failures.** `power_cut_undoes_unconfirmed_effect`, and `p2_power_cut_of_every_host_neither_reverses_an_effect_at_the_physics_nor_starts_or_repeats_one`.
