# Bug 572: an effect that the physics never got was `executed`

**Found by** the seeded test that a model wrote for [bug 571](571-replicas-of-two-boots-leave-unknown.md): in 3 of 600 seeds, and in 2 with that fix turned off. It was shown in virtual time only.

**How it showed.** The airframe's host lost power while an effect waited at its barrier. Two boots then stepped external physics, reached no replica, and lost their checkpoints too. The next one confirmed the effect.

**Cause.** That boot had proof from the replicas, so it took the server's step to be below its own. But every start from one checkpoint continues at the same step. The server already had the step of the request with the inherited effect,
and only replied. That reply had the effect's step and no failure.

**Fix.** A start with an unconfirmed effect first learns the server's step, as a start without proof does. The invariant: only a reply with a step above the server's first one confirms an inherited effect.
A new effect already waited for an accepted reply.

**Test.** `p2_unsent_effect_is_not_confirmed_by_physics_that_already_has_its_step` fails without the fix.

**Changed tests.** Four tests in `real_time/tests.rs` script the server's replies to an inherited effect. Each has one more reply, and the same assertions.

**Cost.** An inherited effect gets its outcome one frame later.
