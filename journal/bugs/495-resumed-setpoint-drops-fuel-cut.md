# Bug 495: a resumed setpoint ended an inherited fuel cut whose mark was 100 ms late

**Found by** a model that attacked the fix of [bug 486](486-gateway-restart-with-dead-actuator.md), of which it was a regression. No release has it.

**Cause.** The setpoint was resumed without the valve's mark, and an inherited command holds up a signable one for only 100 ms.

**Fix.** A command is resumed past an earlier one with an unread mark only if it is a fuel cut or delays one, and never past a fuel cut.

**Test.** `p2_fuel_cut_ahead_of_a_setpoint_outlasts_a_late_mark…`. Script: `resumed_setpoint_drops_inherited_fuel_cut`.

**Cost.** Without a fuel cut, a command behind a dead actuator's is not resumed. With one, a command whose mark is over 100 ms late is still given up, since the cut has waited 1.9 s by then.
