# What turns a busy core into a late frame

**Problem.** With 0.25 to 0.5 ms of delay on the bus, 400 aircraft missed 70 to 290 frames per million on cores that were 55% busy.
In six runs, 89 of the 90 missed frames belonged to the last quarter of the aircraft, which have the lowest priorities of their cores
([overload.md](overload.md)). With 1,000 aircraft that quarter had 73% of the misses.

**Roofline.** After a stall of S on a core with utilization U, fixed priorities delay the last aircraft by S / (1 − U), and the order of the
deadlines delays nobody by more than S. At U = 0.6, a frame survives a stall of 8 ms in the first case and of 19 ms in the second. The host
typically takes a virtual core away for 10 ms.

## Cause 1: the wrap of the priorities

| Option | Assessment |
|---|---|
| Sensors wait at the lowest priority while there is a backlog | Each sample then preempts the other sensors: six more wake-ups in a frame, just when the core is behind. |
| Rotate all priorities in every cycle | An estimated 4% more CPU time, also without a backlog. |
| One thread for the host raises overdue aircraft | It needs the run queue's lock of a core that may be descheduled, and its own stall would affect all cores. |
| A thread on each core raises the previous cycle's unfinished aircraft | Chosen: one wake-up for each core and cycle. It halves the number of levels, so above 19 aircraft on a core, pairs share one. |

**Unlimited promotion failed.** On overloaded cores p99 was 19.87 ms, and every aircraft lost frames, most of them after all their work was
done: the domino effect of earliest deadline first. A cycle's promotions now end after 10 ms. That time counts from when the thread runs,
since a stall across the wrap would use up a fixed window.

## Cause 2: timers that fire into the queue

After a delay of 3 ms, a lane's timer has expired, and the lane is queued behind its sensors but before the channels that they wake. So it asks
for a repair of a frame that has not been tried. A channel does the same when its first sample comes late. Each delayed frame then costs about
twice as much, and at U above 0.5 the backlog grows. The leaky bucket ends that only after dozens of frames.

[timing-layer.md](timing-layer.md) had removed the postponement, and these runs show that it is needed. The first round of a frame now waits four
times its own lateness, at most its number of hops and a third of the rest of the frame. With three lanes the stages are on different
machines; nothing was measured there, so the rule doesn't apply.

## Each change by itself

Missed frames in alternating runs on 32 virtual cores, with new seeds. The host's contention varied a hundredfold between rounds, so a row
compares only with the rows of its series.

| Series | Both | Without promotion | Without postponement | Neither |
|---|---|---|---|---|
| Delayed bus, 100,000 frames a run; promotion unlimited | 0; 0; 0 | | | 10; 29; 8 |
| The same with the limit, on a contended host; 80,000 frames where a change is off | 40; 0; 13 | 1; 32; 27 | 10,128; 387; 1,250 | |
| The same with the [cheaper injector](fault-wrapper.md); in round 1 the cores waited 598 s for the host | 37,067; 0; 0 | 21,383; 1; 0 | | |
| 1,000 aircraft, 250,000 frames a run, before the gateway's fix below | 564; 483; 4,178 | 179; 274; 67 | 157, one run | |
| The same after it | 184; 14; 25 | 326; 173; 21 | 189; 1,408; 269 | |
| 66 aircraft on 3 busy cores, each stalled for 10 ms twice a second; one run of 9,900 frames, promotion unlimited | 21 | 155 | 693 | 436 |
| The same with 30 aircraft on the delayed bus, 4,500 frames | 22 | 350 | 21 | 501 |

The postponement is the larger gain. Promotion helps against isolated stalls, and it lost in the runs in which the whole machine was overloaded.
Its CPU cost was not resolved: 406 and 381 µs with it, 419 and 394 without.

**Wrong guess:** that the device process, which outranks every aircraft, starves a core. Its tick is 1.7 ms at 1,000 aircraft, and the kernel
wakes it on an idle core, so it was left alone.

## Two failures that only 1,000 aircraft showed

- The fleet did not start. Above 680 aircraft the bus's ports reach the ephemeral range, where the discrete actuators' drivers had taken theirs.
  A driver now binds its actuator's unused background port.
- In six of seven runs, uplink p99 was 4.7 to 13 s, commands ended as `unknown`, and the fleet sent over twice the datagrams. The gateway
  polled every due aircraft before it read its socket again, so the answers to up to 12,000 challenges could overflow it, and be challenged
  again. It now reads after every eight polls. The next nine runs had no violation and a p99 of 47 to 841 ms. The mechanism was inferred from
  the code and not traced.
