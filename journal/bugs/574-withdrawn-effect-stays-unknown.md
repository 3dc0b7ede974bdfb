# Bug 574: a withdrawn effect stays `unknown` after a fault of the airframe's machine alone (open)

**Found by** a model that reviewed the fix of [bug 395](395-physics-restart-after-probe-loses-effect.md), whose cost this is. `p2_fault_of_one_machine_undoes_no_effect_and_leaves_no_outcome_unknown` fails for seeds 71, 443 and 569 of 600;
its default run has 60. It was shown in virtual time only.

**How it shows.** The airframe's host is cut off while an effect waits at its barrier, withdraws the effect, and loses power. External physics keeps running. The replicas hold the effect as prepared, and the server's step is past it.

**Why there is no fix without `applied_effects`.** The server fails the repeated effect. So does one that applied it and restarted just before that request, and all earlier replies are equal too. Taking the failure as proof was the attempt that caused bug 395,
a `lost` command with an effect. With the key, a server that is 63 or more steps ahead may have got its levels from a later boot, which had dropped the effect.

**Expected failure.** `p2_withdrawn_effect_is_denied_without_applied_effects`.
