# The fleet on separate machines

Goal: the reference scenario on 50 two-core machines with no violation, at most 300 missed frames per million, and at
most 10 that no stall of the actuator's machine explains. **The goal is missed**: at any time one to three of the
machines are slow, and their aircraft miss more than the whole fleet may. docs/deployment.md has the current figures.

All runs: virtual machines (AMD EPYC) joined by user-space tunnels, MTU 1500, about 1.2 ms a hop, a release build without
LTO. Options were run once, for 10 to 20 s. Six runs of one build gave 11,300 to 35,900 missed per million, so only
collapses and the latency of the whole fleet tell options apart.

## The first run collapsed

999,966 missed per million, at 98% CPU and 39,700 datagrams a second from each machine, where first attempts need 7,500.
At 100 aircraft the same build missed 853. There were two feedback loops:

- A late frame started a repair round every 2.5 ms, and each costs more than a first attempt. After a missed frame the
  channels also built on their own votes, so the next first attempt was refused and needed a repair too.
- A late wake-up or a datagram from the future started a clock round, as often as every 40 ms in every process.

| Step, each on top of those kept | Missed per million | p50 / p99 ms |
|---|---|---|
| Start | 999,966 | |
| Rounds 4 ms apart, backoff after 4 missed frames, a status after a missed frame; first round still at 7 ms | 849,600 | 16.4 / 19.9 |
| No repair at all, both controllers deliver | 18,600 | 6.0 / 17.3 |
| The same, 8 aircraft with one placement share a phase (kept) | 15,500 | 5.8 / 14.6 |
| The same, all processes on one core to leave the other to the tunnel | 37,400 | 7.6 / 18.3 |
| One repair at 13 ms, only the active controller delivers | 6,900 | 5.6 / 16.7 |
| The same without real-time priority: pinned, unpinned, `SCHED_BATCH` | 949,000, 961,000, 953,000 | 15 to 16 / 19.9 |
| Clock hints back off, cheaper wake-ups, one repair at 12 ms, samples to 2 channels | 8,800 | 5.1 / 16.0 |
| The same, samples to 3 channels | 15,200 | 5.0 / 16.5 |
| The same, both controllers deliver (kept): 1.4% of frames repaired, from 4.5% | 5,600 | 4.7 / 13.0 |
| The same with the first round at 7 ms again | 680,600 | 13.9 / 19.9 |
| The same at 12 ms, without real-time priority | 518,200 | 10.9 / 19.7 |
| Final timer: staged priorities, equal priorities | 14,500, 10,400 | 4.5 / 13.3, 4.4 / 12.9 |

Wrong guesses: that spacing the rounds would end the collapse (the first timeout decides it), and that normal priority
would help by letting the tunnel deliver in batches. Samples go to three channels because with two, a stall of
`channel:1` needs a repair; these runs don't show a gain for it by itself. The gateway got its own machine from a count
(12,000 heartbeats a second, against 18,000 datagrams in and out of any other machine), not from a comparison.

## Samples before their frame

Each run had 8 to 350 violations of P4: a sample 5 to 15 ms before its frame began at the actuator. A clock moves only
when a reading's interval excludes it, so a sensor and `surfaces` could stay a whole loaded round trip apart.

| Change | Violations in a run |
|---|---|
| Sensors follow `surfaces`, on their own machine | 4 to 7, where examined when `surfaces` jumped back inside a frame |
| `surfaces` refuses a frame that such a jump has prolonged | 0 in five runs of 400 aircraft, then 15 listed in a run with one very slow machine |
| Its hint is sent three times, a sensor stops sampling until it has a new reading, and a wide reading is retried | 0 in ten runs |

## Faults of machines

A full disk stopped a whole host: its log was on that disk, and `eprintln!` panics when the write fails, first in a
storage thread and then in the runner. Warnings now ignore that error, and the repeated test cost no frame.

The record is not synced, so the first power loss of the gateway's machine also destroyed the evidence of what it had
acknowledged. The repeated test kept the record on another disk.

## Where the first design ended

- In the first two final runs, two machines held the actuators of 83% and 72% of the missed frames. Such machines show 20
  to 66% steal time, for minutes, and also at a quarter of the load. Measured from outside, the median machine uses 82% of
  its two cores, against 56% seen inside.
- On those machines most misses are consecutive, with first attempts arriving after the deadline. The probe, which wakes
  every 15 ms and sees no delay of the network, attributes only 37 to 52% of all misses to a stall.
- Pinned, real-time `udp-reference` missed fewer frames in its 10 s samples at 400 aircraft (1,900 to 8,300). It has no
  injected loss or faults, two thirds of the CPU time, and no frame that depends on the one before.
- One overrun of P3 was examined. The active controller was killed by the scenario, and the other sent the command 117 ms
  after the bindings, while the aircraft entered the safe state. The checker excuses only stalls of the actuator's
  machine, and it was left that strict.

## Stalls on every machine

The timing clauses hold while the needed processes run, so the probe now records the computers' machines too. The first
rule counted a whole stall once it came within a frame of a loss of the quorum. Its own test showed that one channel's long
stall then excused a lost command, so only the time without a quorum counts.

At 8 aircraft a machine no later run had a violation. At 10 to 12, before the backoff below, runs collapsed and had up to
four. The two that were examined were setpoints that two or three channels bound in most frames while `surfaces` missed
each deadline. Only channel 2's machine stalled, for at most 5.5 ms. Such overload stays a violation.

## Why a slow machine misses frames

The kernel dropped nothing (`RcvbufErrors` and the link's counters stayed 0). On the 50 machines, 79 to 88% of each 20 s run's
misses were on one machine with 26 to 34% steal time, and which machine that is changes within minutes. Of all misses
in three runs, 52% overlapped a stall of the actuator's machine and 16% came in the frame after one. In a sample of
the rest from another run, the typical frame had its votes cast in time and `controller:1` delivering, while `controller:0`
beside the actuator never got them: the path into that machine had stopped while its cores ran, which no probe of a core
sees. The tunnel has normal priority and waited for a core as long as it ran, 17% of the time.

Wrong guess: that an idle-priority spinner on each core would hide the host's wake-up latency. With two, every machine had
11% steal time and the fleet missed 17 to 28% of its frames. The limit is a quota that the host's work for the machine
shares, so only less work helps.

| Change, by itself | Load, aircraft a machine | Before | After |
|---|---|---|---|
| `controller:0` on the actuators' machine: two hops between machines instead of three | 12 | 797,958, 817,674 | 268,681, 49,153 |
| One repair in 16 frames while first attempts are often late | 10 | 73,350, 58,067, 201,100 | 8,167, 12,033, 5,467 |
| One in 64 (kept) instead of 16, with relays | 10 | 4,450, 3,383, 7,833 | 700, 7,600, 700 |
| Channels start no rounds of their own (not kept) | 10 | 4,450, 3,383, 7,833 | 3,650, 1,867, 3,617 |
| Only the active controller delivers, twice (not kept) | 12 | 268,681, 49,153 | 190,375, 331,213 |
| Relays | | [packet-sharing.md](../decisions/packet-sharing.md) | |

The first three raise the load at which a machine collapses. At 8 aircraft a machine their gain is smaller than the
difference between runs. The first form of the backoff looked only at the delay, and broke three tests on a path with a
constant 4 ms a hop, which needs its repairs. A path now counts as congested only if late first attempts also take twice
its shortest recent delay. After 4 missed frames in a row the older backoff applies, so a dead sensor is still left out soon.

## Why a dead computer cost frames

The exchange was a ring. With one channel dead, its successor had no second source for a lost sample, both remaining votes
were needed, and 3% of frames took a repair, which on a busy machine fails or makes others late. With one computer of every
aircraft dead, the simulator repaired 2.3% of the frames, and 0.5% with the exchange sent to both peers. On the machines it
was 8.3% (with a slow machine) and 0.9%. That is now the default on several hosts, for three more datagrams a frame. The 33
aircraft with a computer on a machine that lost power then missed 8 frames in 8 s, and 6 in the 8 s before; 41 had missed
2,135 and 137. The price shows under overload: at 12 aircraft a machine, before the backoff, the full exchange missed 477,736
and 357,028 per million against the ring's 218,944 and 128,486.

## Where it stands

One run of 180 s missed 9,615 per million, as many as before these changes, and `udp-reference` 14,350 just before it. Four
machines held the actuators of 95% of those frames, and the others missed about 540 per million. There was no violation; five
commands overran the bound from the first binding outside the timing conditions, and were not examined one by one.

Three runs of the final defaults, without relays, on 50 other machines missed 12,504, 18,096 and 17,179 per million, with no violation,
against 16,027, 40,343 and 20,717 for `udp-reference`. The first round of work had missed 8,148 to 20,577 where the reference missed 1,895
to 8,310, so the totals are alike on worse machines. The misses outside a stall of the actuator's machine fell from 4,759 to 12,966 per
million to 1,406 to 1,651, partly because the probe now samples faster after a stall. One machine with 50% steal time held most of the
rest. No protocol can mask the actuator's own machine, so 300 per million needs machines that are not shared.

## The figures of release 0.1.0, with one lane

### Sizing

A machine with two cores carries 8 aircraft: about 105 processes, 5,000 packets a second each way, and 45% of its CPU (76%
with the hypervisor's share). It needs real-time priority: without that, half or more of the frames were missed at this load. An
aircraft misses frames whenever the machine of its actuators is slow, so **shared virtual machines are not good enough**.

The figures are for 180 s of `scenarios/reference.toml` under `gerrow run --hosts`, with 400 aircraft on 50 two-core virtual machines
(AMD EPYC) joined by tunnels with an MTU of 1500, on commit ce6311d. One machine had about 50% steal time, and its 8 aircraft had 83 to 89% of the
missed frames in the first two runs. Speeds differ between machines and over time.

| Seed | Missed per million | Of those, in no stall of the actuator's machine | p50 / p99 ms | CPU µs per aircraft-frame | Violations | Commands executed | `udp-reference`, missed per million |
|---|---|---|---|---|---|---|---|
| 41 | 12,504 | 1,651 | 3.4 / 11.0 | 820 | 0 | 1,488 of 1,488 | 16,027 |
| 42 | 18,096 | 1,406 | 3.3 / 11.2 | 843 | 0 | 1,513 of 1,513 | 40,343 |
| 43 | 17,179 | 1,549 | 3.3 / 10.9 | 832 | 0 | 1,472 of 1,472 | 20,717 |

The targets of 300 and 10 per million are missed. Outside the [timing conditions](../../docs/reference/record.md#what-is-checked), 22 commands executed
more than 5 frames after their first binding, and 2 rejoins took over 50 frames. `udp-reference --fifo --pin-cores 2` ran for 15 s on
the same machines just before each run, without loss or faults, and used 662 to 711 µs.

4,000 aircraft were measured only with a build that had `controller:0` on a machine of its own. On 500 such
machines with 10 gateways, a run of 30 s missed 37,460 frames per million, had 9 violations of the timing clauses and lost one
of 2,456 commands; its CPU time per aircraft-frame was within 10% of that at 400. In `gerrow sim`, with 0.7 to 2.2 ms a hop, they
missed 1 of 12 million frames and executed all 4,972 commands, with no violation.

### Losing a machine

One run of 400 aircraft on 50 such machines, with the reference loss and uplinks and one machine fault at a time, had no
violation. Each window is 8 to 10 s long, and the last one 36 s.

| Fault | The 32 or 33 aircraft with only a computer there: frames missed, and in the window before | The 8 with their actuators there |
|---|---|---|
| power loss for 5 s | 0 and 0 | no outputs |
| pause for 5 s | 56 and 80 | no outputs |
| partition for 5 s | 6 and 1 | no outputs |
| wall clock stepped by an hour | 2 and 29 | no frame missed |
| disk limited to 10 operations a second | 0 and 39 | 30 frames missed, and 0 before |
| full disk | 0 and 0 | 16 frames missed, and 0 before |
| destruction | 106 and 102 | no outputs; 2 commands refused |

No other command was refused, lost or unknown, and none executed twice, also across a power loss of the gateway's machine. The records
that the faults destroyed left 73,931 of 3,400,000 frames and 7 of 1,383 commands unchecked. The destroyed machine's replacement started
only after the run; in a run with relays, an empty replacement rejoined.
