# Bug 550: an applied effect is `failed` after a restart of the physics (open)

**Found by** a model that reviewed the changed tests. The airframe's seeded tests accept `Failed` after an effect that is in `interrupted_effects`, and no known issue had that case.

**How it shows.** External physics applies a release, and stops before it replies. It starts again after the effect's deadline, and the command ends as `failed`. The MAVLink adapter reports that state as `FAILED`, which promises
that it did not execute. The new model lacks the release, so the levels agree with the answer, but whatever the old model has driven has moved.

**Cause.** The airframe repeats an unconfirmed effect. The new model sees it first after its deadline, and fails it. `confirm_effect` distrusts such a failure only for an effect of an earlier boot of the airframe.

**What is left to try.** No fix was attempted. The true answer is `unknown`. A reply has no identity of the model, but physics with `applied_effects` omits that key until it has taken levels. So a failure without the key,
after a reply with it, shows a restart. Other physics needs a new optional key.

**Expected failure.** `restarted_physics_fails_applied_effect` failed in 3 of 3 runs on a5183bc7, and in its one run on 829db40. Its control, which stops the physics before the effect, passed.
