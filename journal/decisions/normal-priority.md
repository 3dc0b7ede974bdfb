# Normal priority on several hosts

**Problem.** With real-time priority, 400 aircraft on about 50 four-core machines missed 12,000 to 29,000 frames per million at commit 7151f6f,
where the one lane of 41f8a46 had missed 115 to 548. [The earlier series](../measurements/lanes-on-separate-machines.md) blamed the protocol's repairs and
varied those. It never varied the priority, because on one machine real-time priority had been a clear gain.

These machines carry packets in user-space threads of normal priority. The likely mechanism is that a process's timer preempts the thread that holds
its datagram. The process then finds its input overdue and asks for it again, which adds load for the same thread. We did not trace that.

## Options

From about 290 earlier runs of 96 aircraft on 12 four-core machines, in missed frames per million:

| Option | Result | |
|---|---|---|
| Real-time priority | mean 24,533 of 8 runs | |
| The same on two of the four cores, to leave two for the packets | 73,322 | some of the carrying threads are bound to a core |
| The same without the watchdog's timer | 11,910 to 168,681 | it is not the cause |
| Normal priority | 953 | chosen |
| Normal priority, not pinned | 1,975 | |

Raising the carrying threads is the deployment's choice, not the product's, so `GERROW_REALTIME=true` remains for it.

## The change against its parent

The reference scenario for 60 s with `uplinks.ttl_ms=2000`, release builds, alternating, with one seed for each pair. The new build also had the first
form of [the seed fixes](seed-fixes.md).

| Fleet | Build | Missed per million | Frames in the safe state | Violations | CPU for a frame, µs |
|---|---|---|---|---|---|
| 400 aircraft, 50 + 10 four-core machines | 7151f6f | 8,315; 11,580; 8,589 | 1,558; 2,023; 1,654 | 0; 1; 2 | 1,646; 1,776; 1,743 |
| | normal priority | 573; 1,233; 263 | 10; 11; 0 | 0; 0; 0 | 1,541; 1,627; 1,555 |
| 96 aircraft, 12 + 2 two-core machines | 7151f6f | 689,705; 652,677; 703,562 | 85,211; 56,348; 97,580 | 29; 38; 44 | 2,412; 2,376; 2,398 |
| | normal priority | 833,632; 819,500; 807,764 | 104,099; 94,500; 90,227 | 10; 43; 18 | 1,659; 1,621; 1,592 |

Four cores gain 14 times. **Two cores don't: they collapse with both builds, and miss a fifth more frames at normal priority.** One of those machines
was idle for 1 to 5% of its time, against 6 to 12% before, with a quarter stolen. No priority can help there; the frame must become cheaper.

## What a spinning process costs its neighbours

Without real-time priority the [watchdog](hung-processes.md) has nothing to lower. The kernel's fair share contains the loop, and the supervisor restarts
the process after 0.1 s of CPU time, as before. `SCHED_IDLE` would contain it better, but an unprivileged process can't return from that (sched(7)), so work
that is merely long would stay there.

96 aircraft on four sets of 12 four-core machines, 1% loss, 20 s, missed of 96,000 frames:

| Loops of 0.7 s in random computers | Set 1 | Set 2 | Set 3 | Set 4 |
|---|---|---|---|---|
| none | 43 | 34 | 253 | 0 |
| 28 | 142 | 28 | 11 | 25 |

The cost is within the machines' noise; at worst it is 3.5 frames for each loop. No run had a safe state or a violation. In set 1, the only one
counted, the supervisors restarted 27 of the 28.

## No preemption at a wake-up

At normal priority a woken process can still preempt the thread that woke it: the tunnel in the middle of a batch, or a sensor with further
datagrams to send. `SCHED_BATCH` turns off only that (sched(7); the kernel's wake-up check in `fair.c`), and needs no privilege.

88 aircraft on four sets of 11 four-core machines, 20 s, no LTO, alternating. Two runs on each set, in missed frames per million:

| Policy | Set 1 | Set 2 | Set 3 | Set 4 | Mean | CPU for a frame, µs |
|---|---|---|---|---|---|---|
| normal | 57; 23 | 830; 57 | 1,920; 386 | 1,125; 45 | 555 | 1,721 |
| `SCHED_BATCH` for the onboard processes | 11; 0 | 659; 45 | 2,182; 57 | 477; 0 | 429 | 1,651 |
| for every process, one run | 0 | 955 | 1,159, with one violation | 34 | 537 | 1,646 |
| normal, with 88 loops of 0.7 s a minute | 0 | 227 | 13,352 | 205 | | |
| onboard `SCHED_BATCH`, with those loops | 80 | 57 | 3,307 | 3,955 | | |

The second row was chosen. It is lower in 7 of 8 pairs and takes 4% less CPU, which is a small gain beside the machines' noise. We feared that a spinning
neighbour would cost more, since nothing preempts it until the next tick. It was worse on two sets and better on two.
