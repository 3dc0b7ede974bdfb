# Where the time goes on one machine

The reference scenario with the largest fleet that one machine starts. [where-the-time-goes.md](where-the-time-goes.md) has separate machines.

## Method

```sh
gerrow run scenarios/reference.toml --aircraft 1000 --scale-rates --duration-s 10 --seed SEED --output-directory out
```

The machine is an otherwise idle virtual machine with 32 cores (AMD EPYC), and the kernel's real-time throttling is at its default. The builds are release builds without LTO.
A cell has three runs in order, which alternated with those of b92710e on the same seeds.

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
