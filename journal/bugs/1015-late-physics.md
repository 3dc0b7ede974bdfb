# Bug 1015: late external physics stood still while the status showed normal flight

**Found by** an independent test.

**How it showed.** With requests 0.2 s late, the model moved under 1 m in 13 s, and a fuel cut was lost without an alert. At 70 ms the model flew, and the cut was lost too.

**Cause.** Any reply renewed the timeout of 1 s, while an effect needs a model that is fewer than 3 steps behind.

**Fix.** Only a reply that would permit an effect renews the timeout. After it the sensors fall silent, the aircraft enters the safe state, and the cause is printed. A rule that only asks for a rising `step` would have missed the case of 70 ms.

**Test.** `sensors_are_silent_while_the_server_is_too_late_for_effects`. On real processes, a server that took 25 ms for each request gave `safe_state` and a critical alert.

**Cost.** A server whose round trip stays above 60 ms can't fly an aircraft. Up to about 100 ms it could, without discrete effects.
