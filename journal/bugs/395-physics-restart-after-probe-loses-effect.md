# Bug 395: an applied effect was `lost` if the physics restarted after the airframe's probe

**Found by** a model that attacked the fix of [bug 550](550-restarted-physics-fails-applied-effect.md). That fix covers only an effect of the running boot.

**How it showed.** The device process was killed between its request and its next checkpoint. The physics applied the release, answered the new process's probe, and restarted before the next request. The command ended as `lost`.

**Cause.** `has_physics_survived` was set by the probe's reply, and taken as proof for a later reply, which may be a new model's. Nor does a high step show that the probed model is the old one:
an airframe that was cut off from its replicas may have stepped a new model before it lost its memory. Two such cases were shown in virtual time.

**Fix.** The flag is removed, and no later failure of an earlier boot's effect is proof. The invariant: only the probe's own reply can deny that effect.

| The reply has | Why no model has applied the effect |
|---|---|
| a step above the probe's and below the effect's | The model precedes the effect, and lacks it. |
| the effect's step, and its failure | That step is sent once, so this model was the first to get the effect. |
| `applied_effects` with a lower `effect_count`, and a step below the first of any later boot | The boot that prepared the effect sent a later step without its number, so it took the effect back before sending it. |

**Tried and replaced.** A boot kept probing until the replicas had its result, so that the next boot could trust any step. That passed the tests, but it stopped the physics without a quorum, and a restart of the process would have ended the wait.

**Tests.** `p2_only_the_reply_to_the_probe_can_deny…` and the three `p2_applied_effect_is_not_denied_if…` fail without the fix. Script: `physics_restart_after_probe_loses_applied_effect`.

**Changed test.** `p2_effect_that_was_taken_back_is_denied…` required a denial from physics without `applied_effects`. Its replies there are those of this bug, so that denial was unsafe. The test now uses the key, and another requires `Unknown` without it.

**Cost.** An effect is taken back for lack of a quorum, the airframe's host then loses its memory, and external physics keeps running. That command is now `unknown` if the physics omits `applied_effects`, or if the host ran for 63 more steps.
So is one whose failure reached no replica. Physics on that host's loopback restarts with it, which already gave `unknown`.
In 3,000 seeds of `p2_fault_of_one_machine…`, whose physics omits the key and outlives the host, 13 now end with an `unknown` command (the first is seed 71; the default run has 60). None did before the fix, and none does with the key. That cost is listed as [bug 491](491-lost-effect-request-stays-unknown.md).
