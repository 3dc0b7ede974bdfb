# Bug 396: the tools misdescribed an effect that external physics fails

**Found by** the model that found [bug 394](394-unknown-effect-is-counted-as-executed.md), of which it is the rest.

**How it showed.** The heading of `explain` said "executed by" before the state `failed` or `unknown`. The `reason` of `unknown` named a restart of the actuator, although the physics had restarted.

**Cause.** `explain` ignored `EffectFailed` in its heading. The gateway has one reason for a device's `Unknown`.

**Fix.** The heading says "started by …, but the physics reported a failure". The reason names the device, and all three restarts that can cause its answer, since a receipt doesn't say which.

**Unchanged.** `check` counts no execution for such a command. Nothing in the fleet can know whether an earlier model applied it, and the record has the client's outcome `unknown`.

**Tests.** `explain_reports_no_execution_for_an_effect_that_the_physics_has_failed`. Script: `record_reports_unapplied_effect_as_executed --explain`, which also checks the reason.
