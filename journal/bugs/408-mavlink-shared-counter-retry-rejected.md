# Bug 408: with a shared counter, a release's retries stayed rejected

**Found by** a model that tested the MAVLink fixes. It was a regression since e265c804. With a counter that advanced by 120 for each command, retries failed for the whole 30 s of the test.

**Cause.** After a wrap, each retry was up to 32 behind a recently rejected one, so it counted as a delayed frame of that call and renewed the window.

**Fix.** If the link's numbers have wrapped since a rejection, only the window of the first rejection applies, as after a restart. `forward_wrap_time` counts only a frame that is neither delayed nor duplicated.

**Tests.** `retries_with_a_shared_counter_do_not_renew_the_window`, `delayed_or_duplicated_frame_is_no_wrap_of_a_shared_counter`. Script: `mavlink_shared_counter_retry_rejected`.

**Failed attempts.** With `sequence_wrap_time`, a rejected call's duplicate executed (6 of 20,000 seeds). Taking over 32 missing frames as evidence of a shared counter let delayed
frames execute too (5 of 30,000). None of 30,000 fails now.

**Cost.** At steps of 120, 240 and 250 the retries succeed after about 4.2 s. On e265c804 they took 2.6 s at most.
