# Bug 937: a command executes over 5 frames after its first binding (open)

**Found by** the simulator's seed 7703149, once, with 8 frames. Its record was not kept. That seed passes on 1f111127, the commit that first listed the bug, and on 35fa57b0, and its scenario passes with the 200 seeds from 9531000.

Seed 9702321, one of 10,000, has the same symptom with 12 frames, and may have another cause. The airframe had restarted three times in 4 s, last on a stale disk 1 s before the command.
The controller delivered the first binding 16 times, the actuator closed it after 170 ms without an effect, and the second binding executed once.

**Cause.** Not traced. That seed passes on 35fa57b0, which any change of timing can explain. One suspect is the fix of [bug 1451](1451-fleet-command-overloads-a-slow-airframe-host.md), since an actuator now repeats its request later after two long round trips.

**Test.** Seed 7703149 is among CI's fixed seeds, and 9702321 is an expected failure in `tests/sim.rs`.
