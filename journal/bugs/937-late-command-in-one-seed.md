# Bug 937: a command executed 8 frames after its first binding in one seed (not reproduced)

**Found by** the simulator's seed 7703149, once, on a build that was not named. Its record was not kept, and the cause is unknown.

**Attempts.** The seed passes on 1f111127, the commit that first listed the bug, and on 35fa57b0. Its scenario passes with the 200 seeds from 9531000.
So no commit can be named as its fix, and no test shows it.

**Test.** The seed is among CI's fixed seeds.
