# A busy core must not make itself busier

**Problem.** With the lean first attempt, three measurements went wrong at once: 800 aircraft never finished a run, 1,200
never started, and with channel 1 dead on all of 400 aircraft 19% of frames were missed, up to 399 in a row. The cores had
CPU to spare in each fault-free case, so the system had a second stable state.

**Four causes.**

1. *Staged priorities.* Sensors outranked channels, and channels controllers, so that each stage would run once. In a
   record in which one virtual core ran four times slower for 45 ms, all 13 aircraft on it sampled and voted on time and
   none delivered: each new frame's early stages starved the last stage of the one before. With one priority the same
   slowdown only builds a queue.
2. *A lower priority for the third channel.* It looked free, since two votes make the output, and it took about 0.05 ms
   off p50. With channel 1 dead the third channel is needed, the repairs that ask for it outrank it, and it never runs.
   This was the 19%.
3. *Repairs.* A round costs about twice a first attempt and there can be nine. Now a repair timer that fires late, which
   measures the core's queue, waits twice its lateness; if frames are already being missed and it is 1.5 ms late, the
   frame gets no repair. After 8 frames without an output only every fourth is repaired.
4. *Clock rounds.* Any wake-up 10 ms late looked like a clock step, so after a stall all 12 processes of every aircraft on
   the core probed at once: about 100 datagrams each aircraft, more than the stall had cost. The limit is now 80 ms.

**Result.** The causes were fixed together, so there is no figure for each. On 16 cores of a busy machine, 200 aircraft
with a dead channel missed 0 of 50,000 frames, and 400 aircraft (800 for 32 cores) 0 of 160,000. At 500 they missed 1.5 and
2.7%, for about 3 s at a time on some cores, and recovered by themselves. A babbler's 2 ms or more on a core that is 70% busy
would explain that; it was not confirmed.

**Rejected: packing onto fewer cores.** It was meant to keep caches warm. `udp-reference` took 299, 296 and 288 µs on 20,
10 and 8 cores; gerrow took 467 on 20 and 486 on 10, with 4,150 missed per million.

## The second look

560 aircraft on 20 cores (62% busy) missed 7,100 and 8,500 frames per million, in episodes in which one core lost nearly all its
frames for 0.1 to 1.5 s. Counting that core's events in steps of 10 ms showed how a slow virtual core turned into an episode:

- The timer was postponed once, by a guess, and the repair then started although the first attempt was still in the queue.
- Its status arrived over 4 ms old, which sensors and computers take as a sign of a wrong clock. Up to 29 clock rounds ran in 10 ms.
- The heartbeats were staggered by aircraft number, but a core's aircraft are the core count apart, so they shared few frames.
  All 12 processes of an aircraft also had their scheduled clock round in the same frame.

Now the timer is set again until it fires on time or has passed through the queue four times, and a round starts only if four
hops at the latest lateness fit the frame. The stagger is hashed and the clock interval has jitter. Together that gave 2,550 and
881 per million, with at most 6 in a row instead of 19. Six of the second run's eight episodes had a Byzantine computer on the
core. A babbler costs about 3.5 ms a frame, 71% of it in the kernel, so cheaper checks in its victims would gain little.

**Rejected: later stages at a higher priority,** so that each frame runs to completion and the queue forms only before the
sensors. The first sensor's datagram would then preempt the other two, and each channel would wake three times.

Votes to the standby now use the background lane unless it may deliver, which saves a wake-up in each frame with a dead channel.

The jitter also showed that an equivocating standby lied almost only in clock replies: its count of lies fell from 61 to 46, below
the test's 50. The adversary was strengthened, and the test left as it was.

## The supervisor stalled the cores

At 1,000 aircraft the probe reported 8 to 14 stalls in 15 s, each on one core, while the host stole almost nothing. Each injected
pause raised SIGCHLD, and the runner then called `wait4` for any child. That call walks all children and can't be preempted:
`strace -T` showed 31 calls a second of 1.5 ms at 400 aircraft, and 77 of 3.2 ms, up to 11 ms, at 800. The supervisor now asks for
each pid by itself, which can be preempted, and the runner does so twice a second. A descriptor for each child would be exact, but
every spawn would copy 5,200 descriptors.

**That was not the whole cause.** With the fix, 1,000 aircraft still had 13 incidents in 15 s, each on one core, with stalls of up to
13 ms. The next guess, the start and the exit of processes, was wrong. `perf record -a -g` at 1 kHz, over 9 s of 900 aircraft, showed
what ran when:

| Finding | Count |
|---|---|
| No sample at all for 3 to 19 ms while a frame process ran, at arbitrary instructions, 99 of them in user code | 323 |
| A kernel thread that can't be preempted, for 3 to 4 ms (DAMON, walking a page's mappings) | 3 |
| Two cores spinning for 7 ms on the gateway socket's lock, whose holder's core had stopped | 1 |
| Starting or ending a process, for over 2.5 ms | 0 |

So the host deschedules the virtual core, often for 10 ms in each of several frames. Nothing inside the machine can prevent that.

## Priorities in the order of the frames

**Problem.** Those gaps added up to 1.4 s of one core, or 2,000 frames, and the run missed 9,056, up to 73 in a row. One core lost 80%
of its frames for 1.5 s. Its sensors ran 10 ms late, and nearly all of its work was for frames that then missed. With one priority a
frame waits in the queue at each of four hops, so a queue of 5 ms makes every frame late, and a missed frame costs more than an applied one.

| Option | Assessment |
|---|---|
| Sensors skip a frame when they wake late twice | a skipped frame still wakes all computers for its status; it would also drop frames that fit on slow machines |
| Sensors below everything else, so that the only queue is before them | each sample preempts its sensor, so channels wake three times, and the repair timers fire into the queue |
| `SCHED_DEADLINE` | needs root and a budget for each process, and refuses pinned processes |
| Earliest deadline first by changing priorities in each frame | two more system calls in every wake-up |
| One fixed priority for each aircraft, falling in the order of the core's phases | chosen: no work in the frame path, and it is earliest deadline first except where the 20 ms wrap |

220 aircraft on 8 cores (65% busy), 10 s, alternating, on a machine that was doing other work:

| Seed | One priority: missed of 110,000; most in a row | In the order of phases |
|---|---|---|
| 1 | 409; 11 | 130; 3 |
| 2 | 5,036; 94 | 200; 2 |
| 3 | 2,579; 29, and a violation of P3 | 206; 6 |

CPU time was equal, and p99 fell from 7 to 16 ms to 3 to 4 ms. This differs from the staged priorities above, which starved one stage
of every aircraft.

**The price** is fairness. A backlog at the end of the 20 ms waits behind the next cycle, so nearly all remaining misses are those of
a core's last aircraft, and a core that stays overloaded starves those altogether. With several hosts a core's datagrams arrive in no
fixed order and nothing was measured, so they keep one priority.

**It seemed to lose at moderate load.** On an idle 32-core machine, alternating, 15 s each, and with this round's other changes on the second side:

| Aircraft (a core) | One priority: missed per million | In the order of phases |
|---|---|---|
| 800 (25) | 7; 0; 0 | 18; 75; 105 |
| 1,000 (31) | 609; 503; 20 | 771; 355; 499 |
| 1,200 (38) | 15,944; 36,634; 2,918, and 4 violations of P3 | 3,087; 1,470; 1,572, and none |

After a stall of S at utilization U, the last aircraft waits for the whole busy period, S / (1 − U). At U = 0.5 that reaches 20 ms with
the host's typical stall of 10 ms, which one priority just survives. So at first only a core with over 25 aircraft was ranked.
A thread on each core that raised the last aircraft's priority when they are overdue would
give earliest deadline first at every load; [deadline-order.md](deadline-order.md) describes it.

**A slow core is the other case.** With 400 aircraft, 2,000 uplinks a second and one priority, one run lost up to 11 frames in a row on one
core and violated P3, and the probe saw no stall. Its record was lost. Taking a core away for 1.6 of every 2.6 ms, for 200 ms, gives the same
signature, since the probe sees only stalls of 2 ms. With 100 aircraft on 8 cores, each core slowed once in 8 s:

| Share of the core taken | One priority: missed of 40,000 | In the order of phases |
|---|---|---|
| 50% | 7; 12 | 2; 2; 3 |
| 62% | 90 with 3 violations of P3; 31 | 34 with 1 violation; 7; 23 |

So ranking also helps a lightly loaded core that becomes slow. At 62% the core is simply overloaded, and neither keeps P3's limit.

**Choice: rank always.** Three more runs of 800 aircraft with one priority missed 13, 35 and 102 per million, so its lead there was mostly
the host's. At 400 aircraft, 10.8 million frames had no miss with ranking, and 58 with one priority, 47 of them on one core with no stall.
Those two series did not alternate and hold two incidents in all, so the choice rests on the slowed cores above.

## Exact rules and limits

- `hop_delay_us` in the `[tuning]` table of a fleet or scenario file states how long a hop normally takes: 100 to 4,000, by default 1,000 on one host and 4,000 on several. A stage whose input is overdue starts a *round*, and more at intervals that double up to 2 ms.
- A lane that runs late postpones its first round, since its input probably waits for a core too. With one lane, so does a channel. In a repair the channels ask the sensors for missing samples and vote again. From the second round they also exchange again, and vote without a setpoint that a peer lacks. For the next 16 frames they vote to both controllers. A channel also votes without a sample that both peers dispute, which defeats a sensor that tells each channel something else. With only one peer, it has the sensor send to the lanes, and takes the sample that they *attest*, or else none.
- One rule handles overload. Requests fill a leaky bucket of 48, which loses 1/256 in each frame; after a missed frame a lane's count threefold. As it fills, the hop delay grows to 4 ms, and while it is full a round asks nothing.
