# Clock readings as intervals

**Problem.** A process that is paused for 30 ms between a probe's arrival and its reply looks 15 ms off. Pauses are
routine, and a clock that followed them would lose frames.

| Option | Assessment |
|---|---|
| Kernel receive timestamps | `SO_TIMESTAMP` is on the wall clock, which can step, so each needs a conversion; it adds control messages to every receive and misses a pause between reading the clock and sending |
| Discard slow round trips | needs a threshold that suits both 0.1 ms and 6 ms round trips |
| Treat a reading as the interval that certainly contains the offset | no threshold and no kernel support |

**Choice.** Intervals. The clock moves only when the trimmed intervals exclude it. On one machine all processes start
with the same offset and are never corrected, so their timers stay in one interrupt.

**Two levels.** The plain midpoint fails with two far-off clocks (a liar and a real step of one hour): it moves everyone
by half an hour, and `surfaces` may never reuse a frame number. The plain median lets a two-faced liar hold two pairs
apart. So the largest cluster wins first, with `surfaces` as the tie-breaker, and the midpoint works inside the cluster.

**A step looks like a pause.** After a forward step of one hour, `surfaces` would mark 180,000 frames missed, jump back,
and refuse to work for an hour. So a late wake-up makes the clock *unverified*, and frames are marked only up to the time
that has certainly passed, until a round of probes or a certificate for the current frame settles it.

**No rate estimate.** The interval between rounds shrinks from 8 s to 0.1 s while corrections are large. That bounds the
error under drift without a second state variable that a liar could steer.

**A sensor may be late, and not early.** On a starved machine a sensor restarted while `surfaces` was stopped, and took the middle of the
computers' readings, which were over 10 ms wide even when repeated. It sampled 4.9 ms early for 0.6 s (P4). Rejecting every wide reading
would never synchronize a path with 4 ms hops, and taking the lower end would make the sensor a hop late there. So a sensor's correction is
capped above the lower end, which bounds its lead whatever the width.

The first cap, 3 ms, cost frames: each slow reply moved the sensor back, and no later reading excluded that. With hops of 2 to 4 ms the
simulator missed 3,674 of 64,000 frames, against 2,108 without a cap and 2,248 with the 3.75 ms that was kept. Under overload, a reply that
waits 10 ms in a queue still sets the sensor 6 ms late until its next round.
