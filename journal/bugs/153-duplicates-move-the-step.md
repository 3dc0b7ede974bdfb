# Bug 153: three copies of one invalid reply held the safe state

**Found by** a model that tested the airframe's fixes.

**Cause.** The fix for [bug 8](008-invalid-step-freezes-physics.md) counted duplicates as replies, and could adopt a step from which the next ones
were invalid.

**Fix.** At most one reply counts for each request, and no step above 2^52 is adopted.

**Test.** `step_of_the_physics_is_adopted_only_if_it_is_valid_and_repeated`. Script: `repeated_invalid_step_ends_flight`.

**Cost.** None.
