# Bug 293: a power cut just after an effect reverses it at the physics

**Found by** a model that tested the core under load, and then with a delayed fsync. This bug stays **open**: its fix caused [bug 312](bug-312-intent-executes-late.md), and was undone.

**How it shows.** External physics has cut the fuel when the airframe's host, and its replicas', lose power. After the restart the valve opens again with no command. The command stays `unknown`, and was never acknowledged.

**Cause.** An effect starts when its checkpoint is only in memory. The restarted airframe sends its older levels, and a reply doesn't show the physics' own. The built-in model is not affected: it goes back with its checkpoint.

**The attempt.** Before an effect, the airframe synced an *intent* with the new levels, for at most 30 ms. A start without proof sent it with a past deadline, so that physics which had that `effect_count` kept the effect,
and any other failed it. The script and the test passed. A tester then found three defects:

| Defect | Cause |
|---|---|
| A cancelled release executed 6 s late (bug 312). | `effect_count` is optional, and a server without it takes the intent's levels. |
| A second restart still opened the valve (bug 313). | A start with proof dropped an inherited intent. |
| So did a power cut after fuel cuts on 24 aircraft. | The 30 ms included the wait behind other aircraft's syncs. |

**Why the present interface has no fix.** A synced intent is the same on the disk whether the power failed just before the request or just after it. A server without `effect_count` gives the same replies in both runs, since
ordinary frames advance its step too. The next request must carry levels: the old ones reverse the effect in one run, and the new ones start it late in the other. The airframe can't tell which kind of server it has.

**What is left to try.** A reply could report the server's `release_count` and `is_fuel_cut`, and a start without proof could ask with an old step and adopt them. That needs no sync, but a change in each server. A late replica that has the
same execution must then not add it again.

**Expected failures.** `power_cut_undoes_unconfirmed_effect`, and `p2_power_cut_of_every_host_neither_reverses_an_effect_at_the_physics_nor_starts_or_repeats_one`.
