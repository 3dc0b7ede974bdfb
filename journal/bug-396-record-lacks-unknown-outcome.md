# Bug 396: the tools misdescribe an effect that external physics fails (open)

**Found by** the model that found [bug 394](bug-394-unknown-effect-is-counted-as-executed.md), of which it is the rest.

**How it shows.** The heading of `explain` says "executed by" before the reported state. The `reason` of `unknown` names a restart of the actuator, although the physics restarted.
From reading: `check` counts no execution, even if an earlier model applied the effect.

**Cause.** `explain` ignores `EffectFailed` in its heading. The gateway has one reason for a device's `Unknown`. The record has no event for an unknown outcome.

**What is left to try.** No fix was attempted. The first two need only other text. The third needs a new version of the record.

**Expected failure.** `record_reports_unapplied_effect_as_executed --explain`.
