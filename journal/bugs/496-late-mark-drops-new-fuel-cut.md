# Bug 496: after a gateway's start, a setpoint ended a new fuel cut whose mark was 1 s late

**Found by** a model that attacked the fix of [bug 489](489-unread-mark-delays-fuel-cut.md), of which it was a regression. No release has it.

**Cause.** Any signable successor started the timeout of 1 s.

**Fix.** Only a fuel cut does.

**Test.** `p2_fuel_cut_ahead_of_a_setpoint_outlasts_a_late_mark…`. Script: `late_mark_drops_new_fuel_cut`.

**Cost.** Other commands wait up to 5.4 s behind an unread mark, as before bug 489's fix.
