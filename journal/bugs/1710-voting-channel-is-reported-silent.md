# Bug 1710: the gateway reports a channel that votes as silent (open)

**Found by** the simulator's seed 9704552, one of 10,000. It also fails on 35fa57b0.

**Effect.** 34 s after the last fault, the gateway still showed `channel:0` as `silent`, while that channel voted in every frame. It had restarted three times within 1 s, twice on a stale disk.

**Cause.** Not traced, and no fix was tried.

**Test.** That seed is an expected failure in `tests/sim.rs`.
