# The series on one machine

## Commit a195856 against 41f8a46

Release builds alternated on 32 virtual cores, with the method of docs/performance.md, which has the runs of a195856. The cores waited 16, 19
and 7 s for the host in its rounds, and 10, 8 and 71 s in those of 41f8a46. Later changes to the round intervals and to waiting for a late
sensor were not timed.

| Case | 41f8a46: missed frames | CPU, µs | p50, µs | p99.9, µs | Uplink p99, ms | Seeds of a195856 |
|---|---|---|---|---|---|---|
| `reference`, 60 s | 0; 0; 0 | 363; 361; 358 | 268; 267; 261 | 1,448; 1,384; 1,501 | 25; 25; 27 | 595162; 274320; 405775 |
| `delayed-bus`, 15 s | 51; 85; 1,149 | 856; 865; 881 | 1,560; 1,596; 1,745 | 8,479; 8,599; 18,095 | 30; 28; 93 | 875974; 240022; 105916 |
| `fleet-800`, 8 s | 2; 5; 28 | 385; 382; 404 | 286; 282; 302 | 2,425; 2,629; 3,605 | 27; 28; 44 | 827728; 87412; 325709 |
| `fleet-1000`, 8 s | 127; 126; 262 | 374; 379; 404 | 273; 276; 296 | 3,853; 5,079; 4,679 | 49; 41; 71 | the same |

The delayed bus and 1,000 aircraft improved ([deadline-order.md](../decisions/deadline-order.md)). The reference scenario got worse by 7% in CPU time, 24% at p50
and 64% at p99.9. The likely causes, not measured by themselves, are that every sensor now sends to every channel, that the third channel no
longer yields, and that a lane asks for a repair after 3 ms and not 0.8 ([timing-layer.md](../decisions/timing-layer.md)).

### What is left

**CPU time, 1.3 times that of `udp-reference`.** `perf record` at 10 kHz, over 5 s of 38 aircraft on three cores of a busy machine:

| Share of the processes' main threads | Where |
|---|---|
| 18% | context switches and wake-ups (`finish_task_switch` and the unlock that follows a wake-up) |
| 40% | the rest of the kernel; no function has 2% |
| 8% | the first instructions after each wait |
| 2.3%; 1.3%; 1.0% | `memmove`; MACs; digests |
| 29% | the rest of the user code; no function has 0.7% |

The kernel alone is about 0.77 of the reference, so the target needs the user code more than halved. A shorter exchange, or not decoding the
second delivery, would gain about 1% each, and neither was built. Without the early timer a frame took 362, 399 and 363 µs against 342, 353 and 350, in
runs that also had the two scheduling changes, so it stays. [frame-cost.md](frame-cost.md) has the roofline and the earlier attempts.

**1,000 aircraft, 77 missed per million.** 51 of the 92 missed frames overlapped a stall that the probe saw. In earlier runs of the same design,
most missed frames had no sample, and were those of a core's last aircraft.

**800 aircraft, 80 per million,** are worse than the 36 of 41f8a46. None of the 77 frames overlapped a stall, and both affected runs lost five in a
row. Their records were not kept, and the cause is not known.

## Up to commit 41f8a46

In this part, "main" is the code that became 41f8a46, and `baseline` is commit cd61403.

With 400 aircraft under the faults of `scenarios/reference.toml`, main missed none of 10.8 million frames and violated no promise. A second
series, with one priority for all aircraft, missed 58, so the target of 1 per million depends on the host.
It used 1.25 times the CPU of plain UDP. The targets for CPU, median latency, the largest fleet and competing busy processes are
missed, and that for p99.9 latency in one run of three. At 2,000 uplinks a second, one run of three violated P3's time limit.

### Method

```sh
benchmarks/compare.py
```

This builds the first version that flew (`baseline`), the working tree and `benchmarks/udp-reference`, and runs them alternately: three rounds of
180 s for each case, with new seeds. It needs GNU `time` and takes over three hours; `--case`, `--rounds` and `--duration-s` select
less. `--report-directory` keeps each report and the timelines of missed frames, and prints their causes, cores and stalls. A run
that exceeds its duration by `--timeout-margin-s` is reported as "did not finish".

The machine is an otherwise idle virtual machine with 32 AMD EPYC vCPUs, 125 GiB and Linux 6.18, on a shared host. Runs use
release builds, default settings and `SCHED_FIFO`, with the recorder and authentication on. The host's speed drifts, so each ratio
is to its own run of `udp-reference --pin-cores 32 --fifo` just before. That program sends a frame's datagrams with no protocol.
Before the runs of 180 s it took 287 to 317 µs of CPU per aircraft-frame, with p50 248 to 287 µs and p99.9 472 to 606 µs.

| Cases | Commit of main | Runs of each build | First seed |
|---|---|---|---|
| `reference` | f81528b | 3 × 180 s | 964200 |
| `fleet-800`, `fleet-1000`, `fleet-1200`; without `baseline` | ab25e4f | 3 × 15 s | 953100 |
| The cases under "Other conditions", and the peak memory for 12 s; `--no-reference` | 028e2af | 3 × 12 s | 975300 |
| `reference`; `fleet-800` without `baseline` | f9f7784 | 3 × 180 s; 3 × 15 s | 986400 |

Main schedules as f81528b and ab25e4f do, with [a priority for each aircraft of a core](../../docs/reference/deployment.md#scheduling-and-limits). Commits
028e2af and f9f7784 give all aircraft one priority at these fleet sizes.

No run of these series is left out. Counts are totals of the three runs, and other figures are medians unless they name a maximum.
Values separated by semicolons in a column of runs are the three runs in order. Runs of 12 or 15 s can't resolve a few missed frames
per million.

### The reference scenario

| Figure | Target | `baseline` | main | Runs of main | Verdict |
|---|---|---|---|---|---|
| Missed frames of 10.8 million | under 1 per million | 204 (19 per million), all in one run | 0 | 0; 0; 0 | met |
| Of those, during an injected fault | 0 | 28 | 0 | 0; 0; 0 | met |
| Most missed frames in a row | 1 without a stall | 8 | 0 | 0; 0; 0 | met |
| CPU per aircraft-frame | 0.8× | 648 µs, 2.13× | 366 µs, 1.25× | 1.24×; 1.25×; 1.28× | missed |
| Frame latency p50 | 1× | 511 µs, 1.86× | 271 µs, 1.06× | 1.03×; 1.06×; 1.09× | missed |
| Frame latency p99.9 | 3× | 3,775 µs, 7.40× | 1,425 µs, 2.83× | 3.01×; 2.39×; 2.83× | met in two runs of three |
| Slowest rejoin | 5 frames | 2 | 2 | 2; 2; 2 | met |
| Uplink p99 | 45 ms | 27.2 ms | 24.1 ms | 23.7; 27.1; 24.1 | met |
| Mean PSS of an aircraft's process | 1,536 KiB | 449 KiB | 281 KiB | 281; 282; 279 | met |
| 400 aircraft flying after | 10 s | 1.73 s | 1.71 s | 1.75; 1.71; 1.67 | met |
| `check`, times faster than the flight | 10 | 247 | 243 | 240; 243; 254 | met |
| `export`, times faster than the flight | 10 | 97 | 94 | 94; 92; 97 | met |
| Peak memory of `check` for 12 s, and for 180 s | flat | 44, 58 MiB | 43, 54 MiB | at most 43, 55 MiB | not quite: 1.27× for 15× the length |
| Peak memory of `export` for 12 s, and for 180 s | flat | 59, 59 MiB | 58, 58 MiB | at most 59, 59 MiB | met |

[The frame's cost](frame-cost.md) has the roofline and the profile behind the CPU and latency figures, and
[code pages](../decisions/code-pages.md) explains why the executable runs from huge pages. To profile it, `perf` needs `--symfs` with
a link named `memfd:gerrow (deleted)` to the executable.

The series with one priority had no violation either:

| Build | Missed frames | CPU | p50 | p99.9 |
|---|---|---|---|---|
| `baseline` | 12; 4,118; 0 | 2.04×; 2.30×; 2.28× | 1.78×; 2.09×; 2.10× | 5.90×; 8.99×; 7.07× |
| f9f7784 | 0; 11; 47, or 5.4 per million | 1.33×; 1.23×; 1.16× | 1.17×; 1.03×; 0.94× | 3.29×; 2.99×; 2.81× |

The 11 frames were one stall of 20 ms. The 47 were on one core, up to 5 in a row, with no stall seen, in a round in which the vCPUs waited
47 s for the host.

#### What the reference runs exercised

Totals of main's three runs:

| Count | Value |
|---|---|
| Faults injected; skipped | 12,948; 2 |
| F1; F2; F3 | 3,345; 373; 616,841 |
| Controller kills before logging; before sending; before confirmation | 179; 170; 173 |
| Exclusions; readmissions; healthy channels excluded | 893; 893; 0 |
| Commands submitted; executed; lost; refused; executed twice | 4,533; 4,533; 0; 0; 0 |
| Unexpected exits; frames in the safe state; unchecked frames | 0; 0; 0 |

Each of the eight Byzantine counters was above 2,900 in every run. The slowest frame took 14.7 ms.

### Large fleets

The target, 1,200 aircraft with under 20 missed frames per million, is missed, and 800 aircraft stayed under that rate in one run of
three. The rates of faults and uplinks grow with the fleet. Each cell has the three runs in order:

| Aircraft | Missed per million | Most in a row | Uplink p99, ms | `udp-reference`, missed per million |
|---|---|---|---|---|
| 800 | 18; 75; 105 | 1; 1; 1 | 27; 29; 31 | 0; 0; 0 |
| 1,000 | 771; 355; 499 | 19; 3; 8 | 52; 45; 41 | 2; 14; 20 |
| 1,200 | 3,087; 1,470; 1,572 | 20; 20; 11 | 235; 113; 102 | 168; 545; 262 |

- No run violated a promise, and every command executed.
- With one priority, 800 aircraft missed 13, 35 and 102 per million.
- At 800 aircraft, 100 of the 119 missed frames overlapped a stall that the probe saw, and each of the largest incidents was
  confined to one core. At 1,200 they spread over 13 to 32 cores. [Overload](../decisions/overload.md) has the analysis.
- The vCPUs waited for the host for 6, 7 and 31 s in the three rounds.
- `baseline` did not finish any of three runs of 12 s with 800 aircraft within 52 s (`benchmarks/compare.py` of b975e5f).

### Other conditions

| Figure | Target | `baseline` | main | Runs of main | Verdict |
|---|---|---|---|---|---|
| p50 of the reference scenario in this series | | 536 µs | 298 µs | 298; 318; 284 | |
| p50, a sensor dead | no worse | 478 µs | 254 µs | 254; 279; 250 | met |
| p50, a channel dead | no worse | 463 µs | 275 µs | 285; 275; 248 | met |
| Missed frames of 720,000, the reference scenario | | 13 | 0 | 0; 0; 0 | |
| The same, a sensor dead | | 436 | 0 | 0; 0; 0 | |
| The same, a channel dead | | 0 | 0 | 0; 0; 0 | |
| The same, 64 busy processes | under 10 per million | 47 (65 per million) | 86 (119 per million) | 86; 0; 0 | missed |
| The same without real-time priority | none | 8,540 (11,861 per million) | 1,758 (2,442 per million) | 853; 518; 387 | |
| The same, 2,000 uplinks a second | | 693 | 119 | 119; 0; 0 | |
| Uplink p50 over a 600 ms link | 660 ms | 613 ms | 611 ms | 612; 611; 611 | met |
| 20 uplinks a second to one aircraft over that link | in order, none refused | 738 of 738 | 738 of 738 | | met |
| 2,000 uplinks a second through one gateway | in order, none refused | 71,976 of 71,976 | 71,976 of 71,976 | | met, with the violation below |
| Uplink p99 at that rate | | 266 ms | 57 ms | 57; 58; 45 | |
| Violations at that rate | 0 | 4 | 1 | 1; 0; 0 | missed |

- **A core that loses several frames in a row can violate P3's time limit.** In the first run at 2,000 uplinks a second, one command
  executed 9 frames after its first binding, where 5 are promised. That run's 119 missed frames were one incident: 12 aircraft of
  one core, up to 11 frames in a row. The probe saw no stall, and the cause is not known. Slowing a core to 38% for 200 ms
  has the same effect ([overload](../decisions/overload.md)). Main had no other violation in this series.
- With busy processes, 84 of the 86 missed frames overlapped a stall; those of the three largest incidents lasted 6 to 15 ms. Uplink
  p99 was 59, 28 and 30 ms.
- The host was contended early in this series. In the three rounds the vCPUs waited for it for 17, 7 and 2 s with main, and for 26,
  37 and 2 s with `baseline`, whose first run without real-time priority has 7,571 of its 8,540 missed frames.

Two figures are from 90424c9 alone, on a machine that was doing other work:

| Figure | Target | Run | Result |
|---|---|---|---|
| Slowest rejoin with 64 KiB of law state | 10 frames | `examples/turbulence-law` with a window of 16,380 frames: one aircraft, 3 × 120 s, 20 channel kills a minute, 1% loss | 2 frames in each run |
| Mean PSS over time | flat for 30 minutes | 12 aircraft under `gerrow up`, a command every 2 s, sampled at 30 s and then every 5 minutes | 323, 326, 327, 328, 330, 332, 333 KiB, while the command logs filled |

That run of 30 minutes missed 1.3% of its frames, nearly all while work at nice 19 ran on its cores. On that machine such work
stalls real-time processes: `udp-reference` then had a p99 of 12 ms, and the probe saw the stalls.

### Switches

Each switch by itself, alternating with the defaults:

```sh
benchmarks/compare.py --case reference --no-reference --rounds 3 --duration-s 4 --variant=GERROW_PLAIN_CALLS=true \
  --variant=tuning.{sign_votes,agree_before_computing,confirm_to_channels,vote_to_standby}=true \
  --variant=tuning.{duplicate_deliveries=false,use_background_lane=false,sample_receivers=3,exchange_receivers=2}
```

These runs had 250 aircraft on 20 cores of a busier, slower machine with Linux 7.3, on commit 3740425, so they compare only with
each other. Each cell has the three rounds in order:

| Setting | CPU per aircraft-frame, µs | p50, µs | p99.9, µs | Missed frames |
|---|---|---|---|---|
| defaults | 485, 547, 525 | 404, 440, 412 | 2,157, 3,437, 2,497 | 0, 0, 0 |
| `GERROW_PLAIN_CALLS=true` | 534, 549, 511 | 442, 443, 405 | 2,907, 5,195, 2,767 | 0, 0, 0 |
| `tuning.sign_votes=true` | 756, 769, 742 | 486, 496, 474 | 4,479, 8,423, 4,467 | 0, 0, 0 |
| `tuning.agree_before_computing=true` | 549, 600, 564 | 479, 529, 488 | 3,319, 5,587, 6,439 | 0, 0, 0 |
| `tuning.confirm_to_channels=true` | 565, 597, 530 | 437, 462, 405 | 2,401, 5,367, 4,611 | 0, 0, 6 |
| `tuning.vote_to_standby=true` | 596, 577, 520 | 473, 445, 401 | 5,931, 3,727, 3,331 | 0, 0, 0 |
| `tuning.duplicate_deliveries=false` | 546, 554, 442 | 443, 450, 353 | 4,155, 4,999, 2,537 | 0, 2, 0 |
| `tuning.use_background_lane=false` | 539, 555, 406 | 391, 401, 292 | 2,005, 2,913, 1,949 | 0, 0, 0 |
| `tuning.sample_receivers=3` | 558, 564, 507 | 501, 496, 453 | 2,063, 6,999, 3,201 | 0, 5, 0 |
| `tuning.exchange_receivers=2` | 581, 596, 506 | 524, 519, 433 | 4,215, 4,499, 2,973 | 0, 0, 0 |

The defaults vary by 13% between rounds, so the only resolved difference in CPU is that of signing every vote, about 45% more. At
p50, agreeing before computing, `sample_receivers=3` and `exchange_receivers=2` were slower in every round, as was signing, and
`use_background_lane=false` was faster in every round.

## The figures of releases 7151f6f and 829db40

400 aircraft missed none of 600,000 frames in each of three runs of `gerrow run scenarios/reference.toml --duration-s 30`, with commit 9fb66d4 and without LTO. The uplink p99 was 31, 32 and 29 ms,
against a target of 60, the median frame latency 0.34 to 0.37 ms, and an aircraft-frame took 407 to 436 µs of CPU. A host that withholds a third of the CPU time costs 2 to 16% of
the frames (runs).

The full comparison below is that of commit 7151f6f. It misses the targets for CPU time, frame latency and the largest fleet. No run violated a promise,
and every command executed. A cell has the three runs in order.

| Case | Figure | Target | Measured | Verdict |
|---|---|---|---|---|
| `reference`: 400 aircraft, 60 s | Missed of 1.2 million frames | under 1 per million | 0; 0; 0 | met |
| | CPU per aircraft-frame | 1× | 394; 374; 388 µs (1.32×; 1.31×; 1.22×) | missed |
| | Frame latency p50 | 1× | 340; 323; 332 µs (1.30×; 1.29×; 1.17×) | missed |
| | Frame latency p99.9 | 3× | 2.4; 2.1; 2.4 ms (4.2×; 4.2×; 4.6×) | missed |
| | Uplink p99 | 45 ms | 27; 25; 27 ms | met |
| | Slowest rejoin | 5 frames | 2; 2; 2 | met |
| | Mean PSS of a process | 1,536 KiB | 315; 316; 316 KiB | met |
| | All flying after | 10 s | 2.2; 1.9; 2.0 s | met |
| | `check` of the record | 6 s | 0.34; 0.34; 0.35 s, in at most 49 MiB | met |
| | `export` of the record | 6 s | 0.75; 0.70; 0.69 s, in at most 70 MiB | met |
| `delayed-bus`: the same with 0.25 to 0.5 ms a hop | Missed of 1.2 million frames | under 5 per million | 0; 0; 0 | met |
| | CPU per aircraft-frame, with the fault injector's | | 799; 799; 789 µs | |
| `fleet-800`: 8 s | Missed per million | under 20 | 131; 0; 109 | missed |
| `fleet-1000`: 8 s | Missed per million | under 20 | 18; 155; 58 | missed |
| | Uplink p99 | | 42; 98; 66 ms | |

### Method

```sh
benchmarks/compare.py --case reference --case delayed-bus --case fleet-800 --case fleet-1000 --duration-s 60
```

This builds the working tree, the last release and `benchmarks/udp-reference`, and runs them alternately, three times each with new seeds. It needs GNU
`time` and takes about 40 minutes. The rates of faults and uplinks grow with the fleet. `--report-directory` keeps each report and
the timelines of missed frames, and `--help` lists further cases.

The machine is an otherwise idle virtual machine with 32 AMD EPYC vCPUs on a shared host. Runs use release builds, default settings, one lane and
real-time priority, with the recorder and authentication on. `udp-reference` sends a frame's datagrams with no
protocol. The host's speed drifts, so each ratio is to a run of it just before. A host that withholds many vCPUs at once costs frames in every case.

To profile a run, `perf` needs `--symfs` with a link named `memfd:gerrow (deleted)` to the executable.
The journal has the profile behind each missed target.
