# Bug 763: small machines with many aircraft miss frames (open)

**Found by** the [runs on separate machines](../measurements/fleet-on-separate-machines.md).

**How it shows.** Four-core machines with 16 aircraft each miss about 1% of the frames, and two-core machines with 8 about half.

**Cause.** The frames, the thread that carries a machine's packets and the stolen time exceed the machine.

**Attempts.** That page has shedding, moves, neither, and three machines for each aircraft. None removes the misses, since none adds capacity: a fix is a cheaper frame. [Moves made it worse](763-moves-of-several-gateways-overload-a-dense-fleet.md), and are now limited.

**Test.** `small_machines_fly_eight_aircraft_each` in `tests/sim.rs` is an expected failure, and misses 68%. It is only a model of the two-core case: it gives the processes one core, and the simulator does not shed.
With both cores the simulator missed 1 of 24,000 frames, and 0.3% with 16 aircraft on four busy cores, so it does not reproduce the measured sizes.
