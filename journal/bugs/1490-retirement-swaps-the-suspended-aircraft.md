# Bug 1490: a retirement swapped the suspended aircraft

**Found by** an independent test of shedding on one host, before its release.

**How it showed.** On a core with 100 aircraft, the retirement of a suspended one put 42 of the 43 flying ones into the safe state, and resumed others.

**Cause.** The order of suspension followed an aircraft's index in its core's list, which the retirement shifted.

**Fix.** It follows the aircraft's number. `retirement_keeps_the_order_of_the_other_aircraft` shows it.
