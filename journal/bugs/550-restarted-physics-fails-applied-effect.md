# Bug 550: an applied effect was `failed` after a restart of the physics

**Found by** a model that reviewed the changed tests. The airframe's seeded tests accepted `Failed` after an effect that was in `interrupted_effects`, and no known issue had that case.

**How it showed.** External physics applied a release, and stopped before it replied. It started again after the effect's deadline, and the command ended as `failed`. The MAVLink adapter reports that state as `FAILED`, which promises
that it did not execute.

**Cause.** The airframe repeats an unconfirmed effect. The new model saw it first after its deadline, and failed it. `confirm_effect` distrusted such a failure only for an effect of an earlier boot of the airframe.

**Fix.** The invariant: a command is `failed` only if no other model can have applied its effect. Otherwise it is `unknown`. Any one of these is proof, and none needs a new key:

| Evidence | Why it suffices |
|---|---|
| The failure has the step of the effect's first request. | That step is sent once, now also before the first output, so this model was the first to get the effect. |
| The failure has `applied_effects`. | A model that started after the effect has taken no levels, and omits the key. |
| A reply had a step above 0 and below the effect's, and a `clock_s` past every `effect_deadline_s` that was sent. | The old model outlived the deadline without the effect. A query precedes each late request, to get such a reply. |

[Bug 395](395-physics-restart-after-probe-loses-effect.md) is the case of an earlier boot's effect. These assume that no request is duplicated or reordered across a restart of the server. On loopback, a socket's queue ends with it.

| Rejected, by reasoning | Why |
|---|---|
| Distrust only a failure that lacks `applied_effects` after a reply with it, as first proposed | Servers without that key would keep the wrong answer. |
| Send only queries after the deadline, until one is answered | If only the replies were lost or invalid, the model would stop, and miss the safe output. |

**Tests.** `p2_applied_effect_is_unknown_if_restarted_physics_fails_it`, with and without the key, and `p2_failure_of_a_repeated_request…` fail without the fix. `interrupted_effects` is removed; the default seeds did not need it.
Two older unit tests took the airframe's step for the effect's first, and now read the latter. Script: `restarted_physics_fails_applied_effect`.

**Cost.** An effect that restarted physics fails is `unknown` even if the old model never got it. Without `applied_effects`, so is one that the server declines before its deadline, if the first request or its reply is lost: a restart looks the same.
While an effect is unconfirmed after its deadline, each frame has two requests.
