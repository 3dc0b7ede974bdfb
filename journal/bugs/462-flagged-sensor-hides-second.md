# Bug 462: a flagged frozen sensor hid a second one

**Found by** a model that tested the core under faults.

**How it showed.** The law followed the second frozen sensor, and the alert blamed the healthy one (`second_frozen_sensor_is_followed`).

**Cause.** The flagged sample still counted as evidence that the quantities are constant.

**Fix.** In revision 4 of the selection it counts as absent, for each sensor that changed in the round that flagged it.

**Test.** `flagged_sensor_does_not_hide_a_second_frozen_one`.

The first fix lacked that condition, and caused [bug 467](467-pause-flags-constant-sensors.md).
