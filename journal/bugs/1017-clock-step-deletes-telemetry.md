# A step of the wall clock deleted all telemetry

An independent test set a gateway's clock two days ahead for 3 s. Every stored point was gone.

**Cause.** A segment expired by one reading of the clock.

**Fix.** A segment is deleted only once 24 hours are stored after it. Time without rows does not count, so a step deletes nothing, whether it happens in flight or before the start. Counting the process's elapsed time instead would
trust a gateway that has started on a wrong clock. Each segment counts for at least 10 minutes, which bounds the files at about 145.

Nothing else in the gateway is deleted by age. Events and the Raft log are bounded by count, and sealing only moves commands.

**Cost.** A gateway that runs for a few hours a day keeps several days, in the same space.

**Test.** `clock_step_deletes_no_point_of_the_last_day`.
