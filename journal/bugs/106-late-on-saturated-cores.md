# On saturated cores a command executes long after its first binding

**Found by** the project's own overload runs: 9 and 17 frames after the first binding. It is a limit of the fault model.

**Cause.** The channels bind a command again in each frame until it has a receipt. It executes within 5 frames of the binding that is acknowledged, but its first may be older.

**Why no fix exists.** If the actuator, or the lanes for a setpoint, get no CPU time for 5 frames after the first binding, nothing can execute in them. The only choices are to execute later or never. Never
is a lost command with both controllers up, which breaks P2, and for a fuel cut is the worse outcome. Binding only once the actuator has answered moves the window, and the same stall can follow that answer.
A client that prefers never sets `ttl_ms`, which the device enforces.

**The overloaded fleets' other reports** were a healthy sensor left out, early samples and a late send, on two-core machines that missed over 80% of their frames. They were not run again, since that needs separate
machines, and are not diagnosed. A sensor that gets no CPU time before mid-frame must be left out, and a sender that is preempted between its check of the clock and its send is late; the device then discards the output.
Neither explains an early sample, which needs a clock error.
