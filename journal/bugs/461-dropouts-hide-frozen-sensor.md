# Bug 461: a slow sensor's dropouts hid a frozen one

**Found by** a model that tested the core under faults. It is a case that the fix for [bug 291](291-frozen-sensor-beside-unequal-rates.md) left.

**How it showed.** Beside two sensors at 5 Hz, of which one gave no sample in every 43rd frame, a frozen one stayed in use without an alert (`dropouts_hide_frozen_sensor`).

**Cause.** A sensor that returned with its old sample cleared the others' counts, also of the rounds in which it had changed.

**Fix.** It takes back only the rounds that its absence had ended. They are counted for each pair of sensors, since one count for each sensor would let a dead third one mark every round. This is revision 4 of the selection.

**Tests.** `frozen_sensor_beside_a_slow_one_with_dropouts_is_left_out` and `absences_of_a_second_constant_sensor_do_not_add_up`. The second was meant as a control, and failed on revision 3 too.

**Cost.** Up to 11 bytes of state, while a sample repeats and another is absent.
