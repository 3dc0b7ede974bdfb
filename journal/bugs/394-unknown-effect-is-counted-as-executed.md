# Bug 394: `check` counted an effect as executed that no physics received

**Found by** a model that attacked the fix of [bug 550](550-restarted-physics-fails-applied-effect.md), of which it was a regression.

**How it showed.** The JSBSim bridge was killed just before a release, and restarted. The command was `unknown`, and `check` counted one execution.

**Cause.** The record has an effect's start as its execution, unless `EffectFailed` follows. The new path to `unknown` omitted that event.

**Fix.** The airframe records the failure of its own boot's effect again, with or without proof. [Bug 396](396-record-lacks-unknown-outcome.md) is the rest.

**Tests.** `p2_failure_of_a_repeated_request…` requires the event, and fails without the fix. Script: `record_reports_unapplied_effect_as_executed`.
