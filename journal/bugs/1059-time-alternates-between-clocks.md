# Bug 1059: `explain --time` alternates between the hosts' wall clocks

**Found by** an independent test of b92710e, with one wall clock 5 s ahead.

**Cause.** It used the host whose block was nearest, which changes several times a second.

**Fix.** It uses the median over the hosts that were recording at that time, and warns if they differ by over 5 frames.

**Test.** `time_gives_the_frame_by_each_hosts_wall_clock_whichever_block_is_nearest` covers the new function, and so could not run before the fix. The trigger was not repeated on real processes.
