# The allowance for jitter hides a queue of statuses

CI found it: `statuses_build_no_queue_on_a_narrow_link` failed once, with a wait of 270 ms against its limit of 250 ms.

**Why the test varied.** The Raft library draws its election timeouts from an unseeded generator, so no test of the simulated replicas was deterministic. The simulation now derives each timeout from the replica's boot and term.
With that, 340 of 1,000 seeds exceeded the limit at 160 kbit/s, with waits of up to 480 ms. The test's one seed had usually been among the others.

**Cause.** The fix of [bug 912](912-jitter-starves-the-status-relay.md) let a round trip exceed its base by six times the return path's jitter. One late reply of 40 ms thus allowed a queue of 240 ms for seconds, and the window grew on.

**Fix.** The return path's own excess is measured, so it is subtracted from the round trip. The rest may be four times the jitter.

| Variant | Seeds over 250 ms, at 160 kbit/s | Time between statuses with a jitter of 200 ms |
|---|---|---|
| Before | 340 of 1,000 | 0.4 s |
| An initial window of 4, not 8 | 131 of 400 | 0.4 s |
| Growth once in a round trip | 143 of 400 | 0.4 s |
| Growth only at an excess below 75 ms | 137 of 400 | 17 s |
| The outbound excess, at 3 times the jitter | 0 of 400 | 3.7 s |
| The same at 4 times | 0 of 400 | 0.4 s, at most 0.7 s |
| The same at 5 times | 41 of 400 | 0.4 s |
| The fix, on new seeds | 4 of 1,000, with 270 ms | 0.4 s, at most 1.1 s |

The first three variants were wrong guesses, made before a trace of the window showed the cause.

**Cost and limit.** With a jitter of 200 ms, the slowest of 100 runs refreshed an aircraft after 1.1 s instead of 0.4 s. The allowance still grows with the jitter, so the wait has no bound below 450 ms.
An independent test on real processes, with 200 ms of jitter towards the followers and 40 ms back, got 503 for 14 of 154 requests, against 6 of 220 before. The fix is kept, since a delayed heartbeat costs the leader.

**Test.** `statuses_build_no_queue_on_a_narrow_link` now runs 60 seeds, with the same limits. Its first fails without the fix.
