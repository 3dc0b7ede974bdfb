# Bug 151: an airframe at a barrier never gave the physics the safe output

**Found by** a model that tested the airframe's fixes. Its host could not send, and one setpoint arrived.

**Cause.** The barrier of [the replication](001-release-repeats-after-stale-replica.md) had no timeout. We had taken it for a stall of the
airframe's host, in which the physics stands still too.

**Fix.** After 5 frames the airframe takes the setpoint back, which nothing has shown, and the surface begins a safe epoch. An effect that waits is
withdrawn, and the flight goes on. Only the answers then wait for the quorum. Showing the setpoint anyway would let the replicas deny it later.

The same tester suspected that the built-in model got a waiting effect late after a kill, and was right. A start from the host's own memory now
withdraws it.

**Test.** `p5_setpoint_without_a_quorum_is_taken_back_and_the_physics_gets_the_safe_output`,
`p3_effect_that_waits_at_its_barrier_never_reaches_the_built_in_model_after_a_kill`. Script: `barrier_withholds_safe_output`.

**Cost.** A setpoint that reaches an airframe without a write quorum causes a safe state. That takes a cut of its host, or two faults.
