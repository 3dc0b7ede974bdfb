# Connecting the airframe to sensors and actuators

**Problem.** The airframe is a test fixture, but it runs for every aircraft in every frame, and counts in the CPU figure.
Its neighbors are killed and stopped at arbitrary instructions. The options were compared by counting, not timed.

| Option | Cost for each frame | Defect |
|---|---|---|
| UDP | four datagrams and up to two wake-ups | none, but the cost |
| A model inside `actuator:surfaces` | nothing | the physics stop, or restart, with a faulted process |
| Shared page with a sequence lock | one wake-up | a writer that is stopped mid-write blocks every reader |
| Shared page with two slots and a version | one wake-up | none found |

We chose the last. The airframe process wakes at the frame boundary, with the sensors, so it needs no timer interrupt of
its own. That would race with their reads, so it publishes one frame ahead, into a mailbox chosen by the frame's parity.
The price is one more frame of delay in the control loop.

Cargo releases are a counter. The fuel valve is a level, because two counters lose the order of a cut and a restart that
fall between two steps.

**External physics** use JSON over UDP, with totals and levels in place of increments, so no datagram needs an
acknowledgement. A binary layout would be cheaper, but this path serves a few aircraft, and its users write the other end.

**In the simulator**, advancing the model whenever a sensor reads it would let a sensor with a fast clock change the
flight, and the bit-for-bit test of P1 would fail for a reason outside the protocol. Only actuations advance it; a sensor
extrapolates a private copy.
