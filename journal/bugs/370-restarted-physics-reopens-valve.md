# Bug 370: restarted physics reopened the valve

**Found by** a model that tested the airframe. It was a regression of the fix for [bug 293](293-power-cut-reverses-effect.md).

**How it showed.** Physics with `applied_effects` restarted during an effect, and within a frame the only onboard host failed and returned on a stale disk. An acknowledged fuel cut was undone.

**Cause.** The new model failed the effect, and so took the request's `effect_count` and not its levels. It reported that count with its default levels, and the airframe adopted the open valve.

**Fix.** A server omits `applied_effects` until its model has taken the levels of a request. So whatever it reports is a state that some boot of the airframe had. The JSBSim bridge follows that rule, and so does the
scripts' copy of its rules, `reporting_physics.py`. Any other server with the key needs the changelog's upgrade step.

**Why the airframe can't fix it alone.** Its copy has one effect, a cut, and the reply has three, the last one failed, with no release and an open valve. That is also the reply after a cut, an engine restart and a failure.
Ignoring such a reply would stop the engine with no command, and that case needs no fault within one frame.

**Tests.** `test_p2_new_model_has_no_applied_effects_until_it_has_taken_levels`, and the seeded `p2_levels_keep_every_stored_effect…`, which failed in 80 of 1,000 seeds before the fixes of bugs 370 to 372.
Script: `restarted_physics_reopens_valve`.
