# Bug 8: one reply with a huge step ended all control

**Found by** a model that tested flight. Commands were still `executed`, also after a restart.

**Cause.** The airframe adopted any higher step, and stored it. No later request was above the model's.

**Fix.** A step above 2^53 is invalid. A bound alone would leave every other wrong step, so a higher one is adopted only when three replies in a row
have it; see also [bug 153](153-duplicates-move-the-step.md). A stored step above the bound begins a new session, with the same hold and valve.

**Test.** `step_of_the_physics_is_adopted_only_if_it_is_valid_and_repeated`. Script: `invalid_step_freezes_physics`.

**Cost.** After a stale start the sensors resume two frames later.
