# Bug 1058: lost records give a missed frame a false stage

**Found by** an independent test of b92710e: "fewer than two channels voted", although all three had.

**Cause.** The stage took a process without a record for one that did nothing.

**Fix.** If processes with a gap can have passed that stage, it is `unrecorded`.

**Test.** `missed_frame_has_no_stage_if_an_unrecorded_process_can_have_passed_it`.
