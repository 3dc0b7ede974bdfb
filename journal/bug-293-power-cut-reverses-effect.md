# Bug 293: a power cut just after an effect reversed it at the physics

**Found by** a model that tested the core under load, and then with a delayed fsync (`power_cut_undoes_unconfirmed_effect`).

**How it showed.** External physics had cut the fuel when the airframe's host, and its replicas', lost power. After the restart the valve opened again with no command. The command stayed `unknown`.

**Cause.** An effect started when its checkpoint was only in memory. The restarted airframe sent its older levels, and a reply doesn't show the physics' own. The built-in model is not affected: it goes back with its checkpoint.

**Fix.** Before an effect on external physics, the airframe syncs an *intent*: the command and the levels after it. A start without proof sends an intent that it finds with a past deadline. By the existing interface,
physics that has that `effect_count` keeps the effect, and any other fails it, so the reply says which levels are right. The invariant is that the physics' levels change only by an effect that is on time.

| Rule | Why |
|---|---|
| Only the request waits for the sync. | The barrier stops the physics, and no output may wait for a disk ([bug 9](bug-009-disk-stall-stops-outputs.md)). |
| It waits at most 30 ms. | A stalled disk must not block a fuel cut. The promises assume 20 ms. |
| Only an intent on the airframe's own disk counts. | A replica that was cut off can keep one that was given up, and whose count a different effect has taken. |
| The command stays `unknown`, and is marked as evicted. | The count identifies the effect only if the disk is no copy. A late replica that has the execution must not release once more. |

**What remains.** If the sync takes longer than 30 ms and the power fails before it ends, the effect is still reversed. After such a cut the disk is the same whether or not the effect
has started, so the only alternative is a fuel cut that waits for a stalled disk. `p2_power_cut_on_a_stalled_disk_reverses_no_effect` is the expected failure.

**Test.** `p2_power_cut_of_every_host_neither_reverses_an_effect_at_the_physics_nor_starts_or_repeats_one` cuts the power in each step of an effect.

**Cost.** With external physics an effect starts one sync later. The checkpoint has up to 34 more bytes, and the device processes' wire format is version 4.
