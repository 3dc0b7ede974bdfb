# Bug 489: after a gateway's start, an actuator without its device delayed a fuel cut by up to 5.4 s

**Found by** a model that tested the core.

**Cause.** A command is not signed before its device's mark is read, and holds up its successors meanwhile. Its timeout of 1 s began only once the recovery had made no progress for 3 s.

**Fix.** It also begins when a later fuel cut could be signed ([bug 496](496-late-mark-drops-new-fuel-cut.md)). The marks are requested together, so this doesn't depend on the round trip.

**Tests.** `p3_unread_mark_of_another_actuator_delays_a_fuel_cut_by_at_most_2_s` fails without the fix. `p2_command_ahead_of_a_fuel_cut_outlasts_the_read_of_its_mark_on_a_long_link` guards healthy actuators.
In `silent_device_delays_cut_after_gateway_start` the cut now waits 1.0 s.
