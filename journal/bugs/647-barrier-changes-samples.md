# 647: a setpoint's barrier changes the next samples

The first output with a new setpoint waits for a round trip to the replicas. After a repair, which a lying channel can cause, the wait ended after the next
frame's samples. They then lacked a step of the physics, so later outputs differed from a fault-free flight's. If the next output came during the wait too, the physics never got the first.

| Option | Verdict |
|---|---|
| Step the physics at once, and rewind it if the setpoint is taken back | A checkpoint that is written during the wait would hold a step of a setpoint that may be refused. |
| Always show a setpoint's output one frame later | It adds a frame of delay to the control loop, at each setpoint. |
| Compute the waiting steps on a copy of the model, and publish only its quantities | Chosen. The stored flight is as before. |

The samples of the copy reach only descendants of the waiting record, which are taken back with it. A reset needs a report, and the true quantities are published before that.
After the barrier the physics gets each waiting output, in order.

External physics has no copy, and still waits. It runs in real time, so any delay changes its trajectory, and no bitwise comparison applies to it.

The reference flight of `crates/testbed/tests/simulator.rs` had been taught to accept either sample. It is strict again.
