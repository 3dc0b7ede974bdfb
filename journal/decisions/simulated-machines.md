# Machines that stall as shared ones do

## Problem

With one lane, most missed frames on separate machines came from stalls, and the simulator had none. Its hops took 0.1 ms, so timeouts
that were tuned in it didn't fit real machines.

## Measurement

`benchmarks/host-probe` ran for 110 s on 12 four-core and 12 two-core shared virtual machines with an MTU of 1500. Their traffic passes
through tunnels that use their own cores. The load was the three-lane message pattern of 8 aircraft for each machine, at real-time
priority. The probes ran above it: a 0.5 ms timer on every core, and 200 datagrams a second to the next machine. This is one
run on one day, and such machines vary.

| One hop, ms | p1 | p10 | p50 | p90 | p99 | p99.9 | p99.99 | max |
|---|---|---|---|---|---|---|---|---|
| 4 cores | 0.44 | 0.64 | 1.10 | 2.28 | 5.2 | 13 | 42 | 78 |
| 2 cores | 0.47 | 0.71 | 1.30 | 2.88 | 8.8 | 33 | 77 | 130 |

| Stalls for each core and second, of at least | 1 ms | 2 ms | 4 ms | 8 ms | 16 ms | 32 ms | Longest |
|---|---|---|---|---|---|---|---|
| 4 cores | 4.4 | 0.75 | 0.040 | 0.0015 | 0 | 0 | 12 ms |
| 2 cores | 5.3 | 1.46 | 0.19 | 0.037 | 0.0023 | 0.0008 | 58 ms |

The last two-core columns rest on 6 and 2 events. The worst machine of each group had over 100 times the stalls of the best.

## Options

| Model | Result |
|---|---|
| A stall stops the whole machine, and that explains the slow hops | The first guess, and wrong. At most 36% of the stalls up to 16 ms also hit the next core. On four cores no core stalled for over 12 ms, yet hops took up to 78 ms, and p99.99 was still 39 ms among the hops that met no core stall at either end. |
| Draw each hop independently from the whole distribution | Not built. Slow hops come in runs, which a retransmission does not escape, so this would favour repairs. |
| Independent hops up to 10 ms, core stalls, and stalls of a machine's network | Chosen. A run of hops above 8 ms counts as one network stall, shared between its two machines: 0.14 a second on four cores and 0.46 on two. Each machine draws one of the 12 measured rate factors. |

An aircraft's processes on one machine are assumed to share a core. Long core stalls count in both kinds, which overstates the network
stalls of two-core machines by under a tenth. The machines' clocks drifted up to 40 ppm apart, which only a `clock` fault imitates.

## A busy day, and a finite CPU

The profiles above give 7.5 missed frames per million, where busy machines gave 1,500 to 25,000. They also let no aircraft delay another.

| Option for the CPU | Result |
|---|---|
| One event queue for the fleet, with a run queue for each core | Not built: exact, but on one core, and hops of 0.1 ms leave nothing to run in parallel. |
| A thread for each aircraft, which meet every 100 ms of virtual time. A host's utilization gives the mean of an exponential wait, as in an M/M/1 queue | Chosen. It is deterministic, and closes the loop in which repairs raise the load. It has no bursts within 100 ms. |

A wake-up costs 40 µs, and a datagram 40 µs on each of its hosts. The stalls of `busy_four_cores` were **fitted** to the first row below, and the costs to the second, in three attempts, so those rows are no independent check.
The first attempt, with a third of the long stalls, missed 241 per million. Costs of 45 µs instead of 40 gave 434,000 at 16 aircraft: near its capacity the model is as steep as the machines.

| Reference scenario, before actuation at acceptance | Real, per million | Simulated, 12 hosts |
|---|---|---|
| 8 aircraft for each four-core machine | 1,552; 3,111; 5,208 on 24 machines, and 8,125 to 25,528 on 12 others | 3,162 (12 seeds of 8 s); p50 5.4 ms, p99 15.1 ms |
| 16 for each | 24,482 in a quiet minute; 168,104 to 302,271 | 69,131 (4 seeds) |
| 8 for each two-core machine | over 800,000, on an older build | 44,792: **not reproduced**. The model has no cost for each machine, so this is the row above again. |

The fault `slow` was fitted to nothing. With two of six hosts slow, 4 aircraft on real processes missed 9 of 2,000 frames, and simulated ones 34 of 8,000.
