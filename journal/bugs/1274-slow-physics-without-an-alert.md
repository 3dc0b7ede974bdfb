# Bug 1274: external physics with a round trip of 60 to 68 ms lost fuel cuts without an alert

**Found by** an independent test of the fix of bug 1015.

**How it showed.** The aircraft was `flying` with no alert. Of 24 valve commands at 60, 64 and 68 ms, 14 were still `sent` after 4 s, and the others took 1.0 to 3.8 s.

**Cause.** Flight needed one reply a second whose model was under 3 steps behind, and an effect needed that of the latest reply. In that band only an occasional reply qualifies.
Also, an actuator's query and then its actuation each waited for the server, and twice 60 ms is the whole window.

**Fix.** An effect is forwarded whenever the sensors have quantities and the server has replied within 3 frames, since the server judges its deadline. The airframe answers a new command's first query itself, with the status `executable`, which is not final.
A stricter timeout was rejected: it would have put aircraft that can fly into the safe state.

**Test.** `p3_fuel_cut_executes_at_once_while_the_aircraft_flies_on_mostly_late_replies`. On real processes all 24 commands executed in 0.07 to 0.11 s. At 74 ms the aircraft is in the safe state, as before.

**Cost.** A server that has just died can get an actuation that the unanswered query would have withheld, for up to 3 frames. If its model is lost too, that command is `lost`, and not refused.
