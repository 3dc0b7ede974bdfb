# The checker reports false violations after a stall of the airframe

Found by `test_overloaded_hosts_suspend_the_last_aircraft_and_resume_them`, once, on a machine with a load of 200.

**How it showed.** The airframe stalled for 2.73 s, and then moved the surface to a record that three channels had voted and three devices had accepted in time.
The checker reported no votes, no acceptance and no parent for it (P1, P4), and a safe output 0 ms later (P5).

**Cause.** The checker waits for a stalled surface, but only for a frame whose time is after that of the last move. Hosts are aligned only to a few frames, so a frame takes its successor's time if that was recorded first.
The last frame before the stall and the first in it thus had one time. The second was judged without its move, and the move later without its evidence.

**Wrong guess.** That any stall beyond the judgment's delay of 1 s would do it.

**Fix.** The frame numbers decide a tie. The same record then has no violation.

**Test.** `p4_stalled_surface_may_catch_up_on_an_output_that_is_aligned_before_its_last_move` in `crates/checker/tests/promises/surface.rs`. It fails without the fix.
