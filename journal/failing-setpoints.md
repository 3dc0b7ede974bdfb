# A law that fails on one setpoint

**Problem.** The channels are identical, so all three crash on the same value. The gateway sent the command to each new boot until it
expired: 480 frames of safe state. A panic was survived, but each frame then needed two repairs for 10 s, and the reason said `expired`.

| Option | Assessment |
|---|---|
| Catch SIGSEGV and SIGABRT, and jump out of the law | No frame is lost, but the channel votes on with memory that the law may have overwritten. |
| Compute each new setpoint in a forked child | A fork in the frame path for every setpoint, and a hang still takes the frame. |
| The gateway tries the value in a child process first | No frame is lost, but it lacks the law's state, so it both misses failures and invents some. Not built. |
| A channel notes the command in shared memory before the call, and its next boot reads that | The exact cause, for the same one crash, with a new path through the runtime and the simulator. |
| The gateway counts channels that restart, or report a failure, while a setpoint is first in the queue and unbound | Chosen. At two it stops sending the command. |

One channel is not enough, since it may lie. A binding clears the command, since a channel binds only what it has computed. Two channels that
restart for another cause also get the setpoint refused. P5 allows that, and the reason says "may".

A channel that survives the failure computes the frame again without the setpoint. Only if that succeeds does it blame the setpoint, and it never
computes that one again. A channel that blocks is now restarted after 0.2 s and not 3 s, since it has nothing to wait for.

| Failure on one heading (`tests/failing_law.rs`, one run on a loaded machine) | Missed frames |
|---|---|
| panic; NaN | 0; 0 |
| abort | 6 |
| blocks; loops | 13; 25 |

**What failed.** The first run lost 15 frames to a panic. `RUST_BACKTRACE` was set, and the default hook took 0.2 s to resolve the backtrace in each
channel. A law's panic now prints one message with its location.

**What remains.** A law that takes a setpoint and fails in a later frame keeps failing, since the setpoint has executed and a reset keeps it.
