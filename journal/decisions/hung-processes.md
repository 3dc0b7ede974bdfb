# A process that loops under `SCHED_FIFO`

**Problem.** A process that never waits keeps its core from every process of its priority or below, and nothing restarted it. A law that
hangs does so in all three channels, which on one machine share a core. So one loop may hold the core for well under a third of a frame.

| Option | Assessment |
|---|---|
| `SCHED_RR` | The time slice is 100 ms, and is set for the whole machine. |
| Computers below lanes and sensors | A looping channel still stops the other two, and staged priorities collapsed under load ([overload.md](overload.md)). |
| A thread on each core that wakes every 2 ms | Independent of the tick, for 500 more wake-ups a second on each core. Not built. |
| A precise timer around each wake-up | Two more system calls in each. Not built. |
| `RLIMIT_RTTIME` of 2 ms | Free, but it counts ticks and fires at the second: after 4.0, 6.1 and 11.9 ms (least, median, most of 200 loops at 250 Hz). Three channels would take a whole frame. |
| A timer on the thread's CPU time, whose handler looks at the age of the current wake-up | Chosen. It fires at the first tick after 2 ms. With the grace period below: 2.5, 4.6 and 6.6 ms. |

The timer costs one signal of 4.6 µs for each tick that hits the process, which is 0.1% of its CPU time. Whole runs can't resolve that:
595, 653 and 680 µs for each aircraft-frame with it, and 715, 708 and 675 µs without, alternating.

**The grace period.** After a stall of the machine, the first tick hits whichever process was running, and its wake-up looks old. Lowering it at
once would put it behind the whole backlog. So the first signal only sets a precise timer of 0.5 ms. This was reasoned, not measured.

**Restarts are the supervisor's job,** since a process that blocks for ever uses no CPU time and gets no signal. It reads the same word, and counts
only CPU time and interruptible sleep, so a pause, starvation or a slow disk is no hang.

## Results

12 aircraft on one core, 1% loss, a development build, on a machine with a load average of 80 to 220 from other work.

| Faults | Scheduling | Missed frames in each run |
|---|---|---|
| 59 loops of 0.7 s in random computers, one at a time | real-time | 0, 0, 0 of 36,000 |
| 31 to 51 such loops at random times, which overlap on the core | real-time | 2, 3, 0 of 12,000; each after two loops that began within 17 ms |
| The first of those runs | real-time, without the timer | 5,888 of 12,000 |
| The same three runs | normal | 562, 692, 711 of 12,000 |
| None | normal | 0, 0, 455 of 12,000 |
| All channels of the highest-priority aircraft, again after each of about 46 restarts | real-time | 3, 0, 1 of the other aircraft's 11,000 |

The runs at normal priority mostly show the other work. With a real law that looped in one aircraft and blocked in another, under `gerrow up`,
both held the safe state and the six others on the core missed no frame in 6 s. A kernel with 100 Hz was not tried; there one loop
would hold the core for up to 12.5 ms.

**What failed.**

- A limit of 250 ms of CPU time restarted only 8 of 33 loops of 0.7 s, since a lowered process shares its core. It is now 100 ms.
- The first version waited for the killed process to exit. In the run without the timer, that process was behind a second loop, and the
  runner waited for ever. A hung disk would do the same, so supervision now never waits for an exit.

**What remains.** The device process has no budget, since its work grows with the fleet. A loop in it holds one core until the restart after 3 s.
