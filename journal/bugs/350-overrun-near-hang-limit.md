# Bug 350: a law step near the supervisor's limit blocked fuel cuts

**Found by** a model that tested the laws. With a step of 250 ms, fuel cuts and the corrective setpoint were refused. It is a remaining case of bugs 91 and 294.

**Cause.** Only two failures of one kind in a row stop the resets, so that a kill under load keeps no healthy channel out. The supervisor ended some of these steps and not others, so the count kept starting again.
And a retry in every 16th frame would have left 4 frames of 16 for commands.

**Fix.** A call of 160 ms or more counts with the crashes. Its cause is kept, so one without CPU time still proves no rollback.

**Test.** `p5_resets_stop_if_the_supervisor_ends_only_some_of_the_long_calls`. Script: `overrun_near_hang_limit_blocks_fuel_cut`.

**Cost.** Such a law flies up to 6 s later once it has recovered by itself.
