# `gerrow check` reports false violations after a stalled surface and a later power cut

**Found by.** An independent test. b92710e has it too.

**Effect.** The airframe's host was paused for 1.5 s, and another lane's host then lost its unsynced record. `check` reported 25 moves "which 1 of its devices accepted".

**Cause.** A frame waits for a stalled surface's late move only if a majority of the devices accepted it. That count omitted the unrecorded devices, so the frame was judged and dropped, and the late move found no acceptance.

**Fix.** An unrecorded device counts towards that majority, as it does when the move is judged.

**Cost.** None.

**Test.** `p4_stalled_surface_may_catch_up_on_outputs_whose_second_device_is_unrecorded`.
