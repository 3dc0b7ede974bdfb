# Bugs 312 and 313: the fix for bug 293 released cargo after its cancellation

**Found by** a model that attacked that fix. No release had it.

**How it showed.** The power failed between the sync of a release's intent and its request. The restarted airframe sent the intent, and physics without the optional `effect_count` released the cargo 6 s late. Bug 313 was a
case that the fix missed.

**Cause.** The fix relied on the server to fail an effect with a past deadline.

**Fix.** It is undone, since a late effect is worse than the reversal of an unacknowledged one. [Bug 293](293-power-cut-reverses-effect.md) has the attempt.

**Test.** The script `intent_executes_late_without_effect_count`.
