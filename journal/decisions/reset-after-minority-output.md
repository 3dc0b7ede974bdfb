# A safe state that ends without a reset

**Problem.** The surface counts 5 frames from its last *output*, and the channels count from the last *chosen* record. With three lanes these
differ. In one case frame 107 moved the surface, one lane applied 111, the surface took the safe output in 113, and 115 continued the law from 111.
The output is still the law's result along its parents, but the surface jumps to it from the safe output. An overloaded campaign had 100 `P5.safe_state` results.

**Options.** A lane's status has a tally of outputs, so the channels could count from that. Each rule flew 10,000 frames in virtual time, on one seed,
with one lane dead and 20% loss.

| Rule | Outages above 5 frames | Of those, without a reset | Resets after fewer than 5 missed frames |
|---|---|---|---|
| Count from the lock (kept) | 55 | 14 | 0 |
| Also reset if the tally has no output in 6 frames | 43 | 0 | 28 |
| The same, unless the lock is from the previous frame | 51 | 4 | 0 |

The tally is a lower bound: a lane learns of a peer's application a frame later, or not at all. So the second rule resets a law whose output is moving the
surface, which is worse than the defect. The third still omits resets, and nothing in it excludes a wrong one. Both also break the checker's exact clause
that a record is a reset if and only if its parent is more than 6 frames old.

**Decision.** Nothing changed at first. Only the surface knows whether it timed out. An exact rule needs it to hold the safe output until a
record descends from a later reset, and to report that to the lanes. That changes the driver interface, and was [built later](surface-history.md).
