# What the device's authority costs the main job

**Question.** The [surface's reports](../decisions/surface-history.md) and the [command chain](../decisions/command-chain.md) add no datagram and no wake-up to an ordinary frame. Do they cost frames?
All runs are the reference scenario, and alternate with the parent, 64b7c1d, unless another is named. Figures are in the order of the runs.

## Separate machines

| Fleet | Build | Missed per million | Frames in the safe state | CPU for a frame, µs |
|---|---|---|---|---|
| 96 aircraft on four sets of 12 four-core machines, 20 s, no LTO | parent | 229; 0; 0; 62; 42; 31; 21; 10 | 0 | 1,551 (mean) |
| | 18e83b1 | 323; 0; 1,375; 10; 83; 240; 167; 94 | 0 | 1,623 (mean) |
| 400 aircraft on 50 four-core machines, 60 s | parent, no LTO | 133; 85; 5,045 | 0; 0; 169 | 1,591; 1,565; 1,700 |
| | 4dc52b8, with LTO | 703; 138; 1,850 | 2; 13; 111 | 1,566; 1,544; 1,582 |

No run had a violation. The redesign missed more in 8 of the 11 pairs. Its mean is six times the parent's in the first series and half of it in the second, where one run decides.
So **"no more misses than before" is not shown**, and a loss is more likely than not. In the first series its runs also had more steal time (20% of a core against 17%), and most of its
misses were frames that came so late that only one lane applied them. The simulator shows no difference: 0 and 0 of 120,000 frames with hops of 0.3 to 4.5 ms, and the same latency.
We found no mechanism but the 5% more CPU time, and have not profiled it. It was merged because it fails 8 seeds where 7151f6f failed 83, some with wrong results.

## One machine

400 aircraft on 32 cores, 60 s, missed of 1.2 million frames. The first three series ran on other virtual machines than the last, whose cores are slower.

| Series | Build | Missed | Violations | Uplink p99, ms | CPU for a frame, µs |
|---|---|---|---|---|---|
| 1 | 7151f6f | 0; 0; 0 | 0 | 29; 28; 26 | 381; 392; 372 |
| | normal priority on several hosts, and the first seed fixes | 1,156; 0; 0 | 0 | 29; 26; 32 | 382; 387; 367 |
| 2 | the same | 5; 0; 0; 5 | 0 | 42; 26; 27; 27 | 440; 361; 382; 375 |
| | 314e4a1 | 1; 0; 0; 0 | 0 | 30; 31; 29; 26 | 394; 385; 385; 352 |
| 3 | 314e4a1 | 230,070; 35,802; 0 | 0 | 3,664; 977; 26 | 610; 476; 357 |
| | 4dc52b8 | 18,273; 186,801; 0 | 38; 64; 0 | 1,050; 8,397; 30 | 477; 491; 371 |
| 4 | parent, no LTO | 0; 0; 0 | 0 | 34; 37; 36 | 529; 523; 507 |
| | 4dc52b8, with LTO | 0; 0; 0 | 0 | 48; 38; 36 | 534; 535; 509 |

- The 1,156 are unexplained: no stall was recorded, and the same seed missed 5 and 0 in series 2. Every miss of series 2 was in a stall of the host.
- In the first two pairs of series 3, the host withheld 700 to 1,300 CPU seconds in each run. The four violations that we read are safe outputs that began after 160 to 165 ms, where 120 are due; the older checker has no such clause.
- Under that starvation, 62 to 70% of the missed frames were in the safe state, against 8 to 14% before. Leaving it now waits for a report of the one device process, which is the likely cause.

## The profile, and a second comparison

`perf` on one of 12 four-core machines with 96 aircraft, in percent of all four cores, of which 64% were halted:

| Part | Share |
|---|---|
| The onboard processes, in the kernel | 9.2 |
| The onboard processes, in user space | 4.6, of which `memmove` 0.5 |
| The tunnel, and the virtual network device's workers | 14.2 |
| The idle task's own work, mostly switches and soft interrupts | 4.4 |
| The machine's memory monitor | 1.5 |
| A gateway replica, the recorder and the rest | about 2 |

No symbol of the product has over 0.5%. The redesign's larger records can't explain a sixfold loss, since all of user space is an eighth of the busy time.
So we measured again, with 88 aircraft on four sets of 11 machines for 20 s, both builds without LTO:

| Series | 64b7c1d | With the redesign | CPU for a frame, µs |
|---|---|---|---|
| 1 | 11; three runs lost to a port clash of the run before | 1,341; 2,580; 955; 591 | 1,593; 1,709 |
| 2 | 23; 432; 602; 45 | 4,920; 250; 91; 23 | 1,655; 1,641 |
| 3 | 91; 34; 80; 11; 4,966; 693; 148; 11 | 57; 23; 830; 57; 1,920; 386; 1,125; 45 | 1,674; 1,721 |

The redesign missed more in 7 of these 13 pairs. The machines decide far more than the build. [`SCHED_BATCH`](../decisions/normal-priority.md#no-preemption-at-a-wake-up) then took back the CPU time.
At 400 aircraft that build missed [168, 991 and 784 per million](../decisions/three-machines.md#what-was-built), and 64b7c1d 552, 1,683 and 3,310.

On one machine, 400 aircraft for 30 s, alternating and without LTO, neither it nor 64b7c1d missed a frame. The uplink p99 was 68, 45 and 36 ms against 61, 47 and 33, and a frame took
613, 558 and 417 µs of CPU against 562, 528 and 489.
