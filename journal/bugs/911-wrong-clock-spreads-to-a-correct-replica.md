# A wrong clock spreads to a correct replica

An independent test found this regression of bug 1042's fix. One replica was down, a second restarted with its clock 60 s off, and then the third restarted. When the second led, both served its clock without `clock_error`, and rejected a fuel cut.

**Cause.** The second replica dropped the median at the first reading of its restarted peer, and as the leader passed its raw clock on as the common one.

**Fix.** A reading carries the bounds of the third machine's clock instead of a correction, and the receiver keeps the narrowest. Each replica computes the median from raw clocks, and the leader has no special role. If two clocks agree within 100 ms, the median lies between them, and a replica records its own in place of the third. A replica without the median shows `clock_error`.
With the same trigger, both replicas' times were right and every fuel cut executed. The wrong clock's replica led in the run with -60 s, but not in that with +60 s.

**Rejected.** Keeping the last correction: two replicas would follow each other's corrected clocks, and jitter could move both.

**Cost.** If two replicas differ by over 100 ms and neither knows the third's clock, both show `clock_error`, so the command line, the console and MAVLink send no commands. The HTTP API still accepts them, and each replica uses its own clock.

**Tests.** `median_outlasts_a_rolling_restart_with_one_replica_down` and `two_replicas_have_no_median_until_they_have_agreed`. Both fail when the relayed bounds are ignored.

**Why that cost stays.** Two clocks that disagree don't show which is right. Trusting either brings bug 1042 back, and a wider agreement extends each `ttl_ms` by as much.
A fix would need a third source, such as the clock offset that the journal last stored for the aircraft's frames.

`two_replicas_that_differ_by_200_ms_have_a_common_time` is the expected failure.
