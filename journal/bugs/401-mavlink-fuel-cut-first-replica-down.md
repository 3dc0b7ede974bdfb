# Bug 401: a MAVLink fuel cut was rejected for as long as its first replica was down

**Found by** the model that fixed bug 380, in a trace of the adapter's simulation. Each retry sends its first frame to the dead replica, so the others
get only frames with `confirmation` above 0.

**Cause.** Such a frame joined the cut from before the re-arm, and each one renewed the 60 s for which that holds.

**Fix.** `confirmation` rises within a call. A later cut whose value does not exceed the rejected one's is therefore of another call, and is new.

**Test.** `retry_of_a_fuel_cut_is_new_without_its_first_frame`. Script: `mavlink_fuel_cut_retry_never_succeeds --no-restart`.

Other commands still need a frame with `confirmation` 0 at a running replica, as the text of the rejection says.
