# Where the time goes on one machine

The reference scenario with the largest fleet that one machine starts. [where-the-time-goes.md](where-the-time-goes.md) has separate machines.

## Method

```sh
gerrow run scenarios/reference.toml --aircraft 1000 --scale-rates --duration-s 10 --seed SEED --output-directory out
```

The machine is an otherwise idle virtual machine with 32 cores (AMD EPYC), and the kernel's real-time throttling is at its default. The builds are release builds without LTO.
A cell has three runs in order. Where b92710e is shown, its runs alternated with them on the same seeds.

- The cores' shares are from `/proc/stat` over the measured interval.
- The roles' times are from each thread's `schedstat`. Of the onboard processes, those of every seventh aircraft were read and scaled to the fleet; reading takes about 2 µs for an aircraft-frame.
  In the runs of "Before" the script also scaled the airframe process and the relays, which serve all aircraft, so their figures were divided by that factor afterwards. The roles then add up to within 3% of the report's total.
- The phases are from `gerrow export`, in bins of 0.1 ms, without processes that have an injected fault. A process that is later than 20 ms skips its phase, and is not counted.

## Before: 8fe79262

**The largest fleet was 1,000.** The start accepts 1,280 and 1,150 aircraft, but 53 and 82 of them were not flying after 60 s (one attempt each), and the first attempt took 151 s to exit. No size between 1,000 and 1,150 was tried, nor b92710e above 1,000.

| 1,000 aircraft, seeds 47101 to 47103 | 8fe79262 | b92710e |
|---|---|---|
| Flying after, s | 8.4; 9.4; 9.0 | 5.5; 6.3; 6.1 |
| CPU for an aircraft-frame, µs | 523; 550; 548 | 418; 463; 455 |
| Missed frames, of 500,000 | 2,740; 4,647; 5,014 | 36; 1,271; 822 |
| Frames in the safe state | 1,659; 2,358; 2,316 | 0; 715; 412 |
| Violations | none | none |
| Commands executed | all 635 | all 635 |
| Frame p50, µs | 428; 460; 457 | 356; 389; 383 |
| Frame p99, ms | 12.4; 14.3; 14.5 | 3.6; 11.3; 7.6 |
| Uplink p50, ms | 51; 84; 86 | 38; 207; 86 |
| Uplink p99, ms | 141; 628; 776 | 247; 4,592; 2,777 |
| From signed to bound, p50 in ms | 34; 47; 51 | 18; 65; 31 |
| From signed to bound, p99 in ms | 92; 551; 702 | 104; 3,791; 2,169 |

**The limit** was measured in the same rounds, at the same density. [frame-cost.md](frame-cost.md) counts 9 wake-ups and 16 datagrams for a frame.

| | µs |
|---|---|
| `wakeup-cost --method blocking --chains 1000`: a stage with one datagram | 16.1; 17.6; 17.1 |
| The same with three datagrams | 25.7; 27.2; 26.3 |
| So a wake-up | 11.3; 12.8; 12.5 |
| And a datagram | 4.8; 4.8; 4.6 |
| **9 wake-ups and 16 datagrams, with no user code** | **179; 192; 186** |
| `udp-reference --aircraft 1000 --pin-cores 32 --fifo`: 28 datagrams, with no protocol | 292; 319; 312 |

So 8fe79262 took 2.9 times the limit, 1.7 to 1.8 times `udp-reference`, and 1.19 to 1.25 times b92710e. `udp-reference` missed 0, 454 and 1 of 250,000 frames, with a p50 of 260 to 287 µs.

**Phases,** in ms from the aircraft's frame boundary:

| Phase | Half | 90% | Last, in the median frame | Long tail |
|---|---|---|---|---|
| sample | 0.0; 0.1; 0.1 | 0.5; 3.8; 4.1 | 14.5; 14.5; 15.0 | 14.0; 10.7; 10.9 |
| vote | 0.2; 0.2; 0.2 | 1.0; 4.3; 4.6 | 15.0; 15.0; 15.4 | 14.0; 10.7; 10.8 |
| delivery | 0.3; 0.3; 0.3 | 1.3; 4.7; 5.1 | 15.3; 15.3; 15.6 | 14.0; 10.6; 10.5 |
| application | 0.4; 0.4; 0.4 | 1.4; 4.6; 5.0 | 15.5; 15.5; 15.7 | 14.1; 10.9; 10.7 |
| application in b92710e | 0.3; 0.3; 0.3 | 0.4; 0.6; 0.5 | 5.7; 13.1; 7.8 | 5.3; 12.5; 7.3 |

**The 32 cores,** in percent, over the whole interval, since the aircraft's frames are spread over the 20 ms:

| | Computing (user space) | Sending and switching (kernel) | Waiting for the disk | Stolen by the host | Idle, waiting for a timer |
|---|---|---|---|---|---|
| 8fe79262 | 36; 38; 38 | 46; 49; 49 | 0.2; 0.2; 0.4 | 0.0; 0.5; 0.5 | 18; 12; 12 |
| b92710e | 27; 29; 29 | 39; 44; 43 | 0.1; 0.7; 0.7 | 0.0; 0.1; 0.1 | 34; 26; 28 |

**Roles,** for an aircraft-frame. Each figure is the median of the three runs.

| Role | CPU, µs | In user space | Time slices | µs in the run queue for each | b92710e, µs |
|---|---|---|---|---|---|
| channels | 205 | 44% | 3.23 | 495 | 171 |
| sensors | 146 | 35% | 3.06 | 1,233 | 133 |
| controllers | 64 | 37% | 1.21 | 440 | 58 |
| lane | 54 | 42% | 1.16 | 745 | 46 |
| gateway | 20 | 68% | 0.19 | 188 | 9 |
| airframes | 16 | 82% | 0.02 | 360 | 12 |
| relays | 12 | 48% | 0.12 | 75 | none |
| discrete actuators | 11 | 25% | 0.23 | 1,468 | 9 |
| promoter | 6 | 11% | 0.04 | 22 | 3 |
| recorder | 4 | 70% | 0.03 | 517 | 4 |

**Why the last were last.** They waited for other aircraft on their core.

- The tail is already complete at `sample`, which waits for no other process of its aircraft. The three later phases add 1 ms.
- A core's aircraft have fixed priorities, which fall with their number. The last eighth of the fleet had 57 to 65% of the missed frames, and the first eighth under 2%.
- The host was not the cause: it took at most 0.8% of any core, and that correlates with a core's missed frames at only 0.02 to 0.26.
- Every core was at least 7% idle over the interval, yet the longest runs of missed frames were 147, 142 and 78, and three cores had 77, 59 and 28% of the missed frames.
  So a core is overloaded for a second or more at a time. What starts such an episode was not measured; only 2% of the missed frames fell in a fault of their own aircraft.

**So** this machine is busy, and each aircraft needs less to do. The 9.3 time slices are already those of the limit, so the gain must come from user code and from datagrams.

## After: f7c6edb7

**With default settings, 1,000 aircraft missed 6 to 22% of their frames, where 8fe79262 missed 0.5 to 1%.** Larger fleets start, but the cores suspend aircraft while a quarter of their time is idle. No run had a violation.
That is bug 1402, and the [last section](#after-the-fix-of-bug-1402-38e05e0f) has the runs with its fix.

The runs were on three machines of the same kind. "The earlier build" is f7c6edb7 without its fix of a forging fault (bug 1450).

### CPU for an aircraft-frame

400 aircraft for 20 s, alternating, with the seeds 47401 to 47403. The host took at most 0.2% of the CPU time. **The target of 0.75 times b92710e's is missed:** the pairs give 1.00, 1.17 and 1.04.
That would be 324 µs, which is about what `udp-reference` takes with no protocol.

| | f7c6edb7 | b92710e |
|---|---|---|
| CPU for an aircraft-frame, µs | 452; 476; 451 | 451; 408; 432 |
| Missed frames, of 400,000 | 0; 0; 0 | 0; 0; 0 |
| Commands executed | all 520 | all 520 |
| Frame p50, µs | 371; 394; 369 | 387; 338; 366 |
| Uplink p50, ms | 17.0; 16.4; 16.4 | 17.3; 15.4; 15.1 |
| Uplink p99, ms | 30.5; 31.5; 30.7 | 33.8; 30.1; 28.3 |

### 1,000 aircraft

These runs did not alternate with an older commit. The CPU time is divided by all frames, those of suspended aircraft too, so its fall is no gain.

| | f7c6edb7, seeds 47301 to 47303 | The earlier build, seeds 47201 to 47203 |
|---|---|---|
| Stolen by the host, % | 0.1; 1.6; 0.3 | 10.2; 1.3; 1.5 |
| Flying after, s | 6.3; 7.0; 6.7 | 9.6; 6.6; 7.2 |
| CPU for an aircraft-frame, µs | 460; 439; 473 | 448; 446; 456 |
| Missed frames, of 500,000 | 29,079; 110,237; 47,618 | 144,100; 116,520; 112,700 |
| Frames in the safe state | 26,800; 105,263; 44,103 | 137,579; 111,605; 106,329 |
| Commands executed | all 607 | 209 of 213; all 229; 189 of 190 |
| Frame p50, µs | 401; 443; 426 | 625; 459; 469 |
| Uplink p50, ms | 26; 32; 28 | 85; 32; 37 |
| Uplink p99, ms | 400; 2,142; 1,713 | 4,334; 3,877; 2,664 |

The limit, measured once beside the earlier build, was 197 µs (stages of 17.7 and 28.6 µs), and `udp-reference` took 328 µs. The next three tables are of f7c6edb7.

| Phase, ms | Half | 90% | Last, in the median frame | Long tail |
|---|---|---|---|---|
| sample | 0.0; 0.1; 0.0 | 0.2; 0.8; 0.3 | 13.3; 15.5; 14.3 | 13.1; 14.7; 14.0 |
| vote | 0.2; 0.2; 0.2 | 0.3; 1.2; 0.5 | 13.0; 15.6; 14.2 | 12.7; 14.4; 13.7 |
| delivery | 0.3; 0.3; 0.3 | 0.5; 1.7; 0.8 | 13.0; 15.7; 14.4 | 12.5; 14.0; 13.6 |
| application | 0.3; 0.4; 0.4 | 0.7; 1.7; 0.8 | 13.0; 15.7; 14.5 | 12.3; 14.0; 13.7 |

| Computing (user space), % | Sending and switching (kernel) | Waiting for the disk | Stolen by the host | Idle |
|---|---|---|---|---|
| 30; 28; 30 | 42; 40; 44 | 0.7; 0.4; 0.6 | 0.1; 1.6; 0.3 | 27; 30; 25 |

| Role, median | CPU, µs | Time slices | µs in the run queue for each |
|---|---|---|---|
| channels | 177 | 3.06 | 353 |
| sensors | 119 | 2.74 | 607 |
| controllers | 54 | 1.10 | 357 |
| lane | 44 | 0.98 | 419 |
| gateway | 14 | 0.10 | 139 |
| airframes | 11 | 0.04 | 81 |
| discrete actuators | 10 | 0.20 | 1,054 |
| relays | 9 | 0.06 | 8 |
| promoter | 5 | 0.03 | 3 |
| recorder | 3 | 0.01 | 235 |

**Why the last were last.** The tail is still complete at `sample`. The missed frames are now in every eighth of the fleet, and over 92% of them are in the safe state. Each of the 28 cores with aircraft was at least 16% idle.
Two settings separate the causes. Each cell has the missed frames and the uplink p99, and every command executed.

| Setting | Seed 47301 | Seed 47302 |
|---|---|---|
| default: suspension, and four cores without aircraft | 29,079; 400 ms | 110,237; 2,142 ms (another machine, with 1.6% stolen) |
| `GERROW_CORES=32`: suspension only | 14,740; 173 ms | 447; 74 ms |
| `GERROW_SHEDDING=false`: neither | 2,277; 258 ms | 146; 96 ms |

So at this size both cost frames: suspension 3 to 6 times as many, and the four cores at least twice as many again, since they raise each other core's aircraft from 31 to 36. Without both, a frame took 524 and 495 µs.

**Larger fleets start.** 1,280 aircraft were flying after 9.9 s in one run of the earlier build, with 7% stolen. They missed 44% of the frames, and 13 of 297 commands ended as `unknown`.
1,780 start too (below). 1,833 are refused, since they need more threads than this machine's `kernel.pid_max` of 32,768.

### Saturation

`benchmarks/measure_overload.py one-host target/release/gerrow --duration-s 10 --option=--set=uplinks.ttl_ms=3000`, with the seeds 47411 to 47413. One calibration gave a capacity of 1,313 aircraft.
Because of `kernel.pid_max`, the higher demand is 1.36 in place of 1.4. The host took 0.2 to 0.3% of the CPU time, and 1.5% with the second seed.

| | 0.9: 1,182 aircraft | 1.36: 1,780 aircraft | Target | Met |
|---|---|---|---|---|
| Violations | none | none | none | yes |
| Commands executed, of aircraft that were never suspended | all 146; 125; 91 | all 120; 92; 97 | all | yes |
| Their p50, ms | 35; 36; 34 | 36; 75; 40 | | |
| Their p99, ms | 712; 340; 500 | 350; 300; 538 | 250 | no |
| Missed frames, % | 38.7; 37.9; 46.0 | 65.9; 69.5; 61.7 | under 1 at 0.9 | no |
| Aircraft that missed under 1%, % | 37; 40; 29 | 22; 12; 18 | 50 at 1.4 | no |
| Aircraft ever suspended, % | 56; 52; 61 | 77; 87; 81 | | |
| Cores busy, % | 70; 69; 69 | 68; 68; 73 | | |

One run of the earlier build at 0.9 missed 35.3%, with a p99 of 351 ms. With about 100 commands, a p99 is the slowest or the second slowest.

**What stands in the way.** The capacity counts all 32 cores, but the aircraft have 28, so a demand of 0.9 already about fills those. That explains a few percent, not 38: the cores suspend far more aircraft than the excess, and stay 30% idle. Why they do was not found.

### The gateway

`benchmarks/gateway_scale.py target/release 4000 idle burst queues consoles sustained overload failover --duration-s 5`. The host took under 0.1%. The aircraft executed exactly the acknowledged commands in every run.

| Case | The earlier build | f7c6edb7, one run |
|---|---|---|
| Idle leader, cores; **the target of 0.5 is missed** | 0.80; 0.83; 0.83 | 0.77 |
| Sustained, commands a second | 4,190; 4,677; 3,788 | 4,681 |
| The same with 16,200 offered | 3,709; 4,057; 3,558 | 3,918 |
| One command for each aircraft, s | 1.12; 1.09; 1.06 | 0.94 |
| 60 commands for each of 64 aircraft, s | 1.31; 1.29; 1.34 | 1.27 |
| p99 at 83 a second with 50 consoles, ms | 32; 30; 32 | 30 |
| To those consoles, MB/s | 0.93; 0.95; 0.95 | 0.95 |
| p99 when the leader dies at 1,000 a second, s | 1.04; 0.94; 1.04 | 1.12 |

## After the fix of bug 1402: 38e05e0f

The fix leaves cores without aircraft only in a denser fleet, and tolerates a longer saturation. The regression at 1,000 aircraft is gone within the spread of these runs, which alternated. The phases and roles were not measured again.

| 1,000 aircraft for 10 s, seeds 47501 to 47503 | 38e05e0f | 8fe79262 |
|---|---|---|
| Stolen by the host, % | 0.6; 0.1; 0.0 | 1.0; 0.1; 0.1 |
| Flying after, s | 8.2; 6.6; 7.1 | 32 aircraft not flying after 60 s; 9.2; 8.2 |
| CPU for an aircraft-frame, µs | 533; 521; 519 | none; 538; 543 |
| Missed frames, of 500,000 | 9,936; 4,055; 2,537 | none measured; 4,313; 5,261 |
| Frames in the safe state | 8,091; 2,705; 1,830 | none measured; 2,053; 2,536 |
| Violations | none | none |
| Commands executed | all 609 | all 403 |
| Frame p50, µs | 456; 438; 434 | none; 444; 447 |
| Uplink p50, ms | 60; 54; 46 | none; 60; 59 |
| Uplink p99, ms | 272; 392; 291 | none; 383; 407 |

**The saturation target is still missed.** This is one run, with the seed 47511, the earlier capacity of 1,313, and under 0.1% stolen. A second was stopped after 35 s for lack of time.
At 520 µs a frame this machine's capacity was about 1,230, so the demands were nearer 0.96 and 1.45.

| | 1,182 aircraft | 1,780 aircraft |
|---|---|---|
| Violations | none | none |
| Commands executed, of aircraft that were never suspended | all 164 | all 117 |
| Their p50 and p99, ms | 69 and 379 | 41 and 557 |
| Missed frames, % | 18.7 | 59.8 |
| Aircraft that missed under 1%, % | 48 | 21 |
| Aircraft ever suspended, % | 40 | 76 |
| Cores busy, % | 87 | 73 |

## On 35fa57b0

These runs were on another idle machine of 32 cores. With 400 aircraft for 20 s and the seeds 47601 to 47603, an aircraft-frame took 489, 491 and 461 µs, against 438, 405 and 427 for b92710e, alternately. No frame was missed.

The saturation runs had a capacity of 1,230 aircraft, and the seeds 47611 to 47613. None had a violation, and every command to an aircraft that was never suspended executed.

| Demand | Result | Uplink p99 of the aircraft that flew, ms | Cores busy, % |
|---|---|---|---|
| 0.9 | 14, 22 and 12% of the frames are missed | 923; 436; 671 | 82 to 85 |
| 1.4 | 23, 19 and 24% of the aircraft miss under 1% | 242; 415; 397 | 73 |
