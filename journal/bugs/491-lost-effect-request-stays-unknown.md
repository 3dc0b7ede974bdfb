# Bug 491: an effect that external physics never applied stays `unknown` after a restart of the airframe (open)

**Found by** a model that attacked the fix of [bug 395](395-physics-restart-after-probe-loses-effect.md). The build before that fix has it too.

**How it shows.** The physics loses the requests with a release, and the airframe is stopped or killed before any reply. The physics keeps running, and fails the repeated effect. The command stays `unknown`.

**Cause.** The checkpoint has the effect's first step only until its request is sent. The next boot therefore sends no probe, and a later failure may be a new model's.

**Why it is open.** No fix was built. Trusting that failure was bug 395. A probe needs the first step, which is a new version of the checkpoint. `applied_effects` alone doesn't suffice: a new model can take the earlier levels from a repeated probe.
A model that has already failed the effect would still leave it `unknown`. The cost of bug 395's fix has the same result.

**Expected failure.** `lost_effect_request_stays_unknown`, also with `--kill`.
