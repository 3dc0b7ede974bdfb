# `check` took setpoints before the first recorded output for late

**Found by** a model that tested the operator's tools, after the size bound's first deletion. One that tested the core found it after power cuts of two machines (bug 299).

**How it showed.** With no fault, `gerrow check` reported that setpoints had executed outside their 5 frames, and after their acknowledgements.

**Cause.** The surface's record began later than the channels'. The first output in it descends from every earlier setpoint, and the checker dated them by it. A setpoint counts from the first
*unchecked* frame after its record, but a service's frames are counted only from the first output, so none was unchecked.

**Fix.** Before the first output, a setpoint counts from its record's frame if the surface and a lane's device have a gap there. Without those gaps it is still late.

**Test.** `p3_setpoint_before_the_first_recorded_output_is_late_only_without_a_gap`. Scripts: `retention_false_p3` and `two_power_cuts_false_p3`.

**Cost.** None.
