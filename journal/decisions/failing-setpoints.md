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

## Exact rules and limits

- If the law takes a setpoint and later fails with it in every frame, an operator's new setpoint ends the safe state. After 1 s without one, the gateway submits each setpoint's previous value, the latest first, as a command `rollback-…`. That executes only if, on the same samples, the law fails without it and not with it. An overrun counts only if it takes a frame of CPU time. After a gateway's start, the previous value is the last other one among the journal's last 64, or else the initial one. If none executes, all are tried again after 4, 16 and 64 s, and then every 256 s.
- A channel that has crashed, hung or taken 160 ms in two resets in a row, which takes about 2 s, runs on without that reset, so that it can bind commands. The channels then try it in turn, one every 3 s. After two resets that each took a whole frame, they try it in every 16th frame.
- A law may also compute each reset, and fail within 3 s of it. After three such failures in a row, the gateway submits the same rollbacks, and the channels replay the failed frames with each new setpoint. If the law computes them with it, they hold the safe state until it executes, or for about 4 s. A rollback executes only then. After a crash or a hang they hold the safe state for 6 s in any case, so that they can bind commands, and then all try again. A call that overruns without a frame of CPU time is no such failure. If the law flies for longer after each reset, only an operator's setpoint ends the cycle.
