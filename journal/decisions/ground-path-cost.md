# The cost of the ground path

## Problem

An idle leader with 4,000 aircraft took 1.7 cores (bug 680), and the target is 0.5. On separate machines a packet costs about 85 µs, and one machine carries about 25,000 a second.

## The limit

An idle aircraft sends 5 packets with 35 heartbeats a second, gets 0.7 packets, and has 2.5 statuses of about 650 bytes for each follower.
This estimate takes the shares of a profile for the work that no implementation of this protocol avoids:

| Work for 4,000 aircraft | Each second | Cores |
|---|---|---|
| Receiving and sending on loopback | 23,000 packets | 0.03 |
| Decrypting, and one MAC and one decoding for each heartbeat | 140,000 heartbeats | 0.07 |
| Encoding, authenticating and sending the statuses | 13 MB | 0.04 |

So the limit is about 0.15 cores on loopback. Between the machines above, the 20,000 packets alone would take 1.7 cores, and most of a machine's capacity for packets.

## Where the time went

The profile of 8fe79262 on four cores was flat. `memmove` had 9%, and no function of ours had over 3%.

| Share | Work | Change |
|---|---|---|
| 41% | Each packet: restoring and decoding its heartbeats, and the poll | The aircraft's state is inline and prefetched. A baseline is three buffers instead of 28. |
| 18% | The allocator and its locks, system calls, and the workers' loops | `recvmmsg`, and one list of tasks for a turn. A worker wakes only if the measured work is worth it. |
| 12% | The replica's thread, which copied and encoded each status twice | The driver encodes it once. A message takes one write instead of three. |
| 10% | Building a status, and two copies of it | All readers share one. |
| 7% | The balancer's look-up of each process, and threads for the hosts that the mock lacks | One look-up for each aircraft. |
| 6% | A complete description of each aircraft, for its point of telemetry | Only the point is built. |

These changes leave the results of 200 seeds identical, and the replicas' messages too.

## Results

Release builds without LTO, alternately on a quiet virtual machine with 32 cores, with every reply checked:

```sh
unshare -n sh -c 'ip link set lo up && benchmarks/gateway_scale.py target/release 4000 idle burst reads failover --duration-s 3'
```

| | 8fe79262 | Changed |
|---|---|---|
| Idle leader, cores | 1.84; 1.88; 1.66 | 0.87; 0.77; 0.85 |
| Its driver and workers | 1.54; 1.57; 1.36 | 0.73; 0.64; 0.67 |
| Its replica's thread | 0.17; 0.17; 0.18 | 0.06; 0.06; 0.11 |
| Its telemetry | 0.08; 0.09; 0.07 | 0.02; 0.02; 0.02 |
| Its balancer and host requests | 0.05; 0.05; 0.05 | 0.06; 0.05; 0.05 |
| One command for each, s | 1.18; 1.15; 0.94 | 1.14; 0.91; 1.06 |
| The leader dies at 1,000 commands a second: p99, s | 0.92; 0.93; 0.90 | 0.93; 0.73; 0.83 |
| `/metrics`, 5.7 MB, ms | 100; 109; 89 | 41; 38; 43 |
| `/v1/aircraft`, 8.6 MB, ms | 66; 58; 36 | 63; 41; 67 |
| 500 rows of the history, ms | 7.9; 7.1; 6.6 | 7.0; 7.0; 6.6 |

- The threads separate the gains of the replication and of the telemetry. The driver's changes were not measured apart. The balancer's shows no gain.
- The burst and the failover have not changed beyond the spread. The rows below the idle ones ran with the allocator's settings of the next section.
- `/metrics` was the slowest read. It filled a locked hash map for each name, and now encodes from a list.
- On four cores of a busy machine, single runs of the idle leader under the profiler took 1.10 cores, and 0.67 with the changes and those settings. With 50 consoles at 83 commands a second the changed one took 1.23.

## What failed

Huge pages and a larger thread cache (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=256:glibc.malloc.mxfast=0`) were merged after one pair of runs with huge pages showed 0.92 cores against 1.10.
The slower run had been under the profiler. On the quiet machine they gave 1.79, 1.88 and 1.70 for 8fe79262, and 0.79, 0.77 and 0.82 for the changed code.
That is within the spread. They also took 110 MB more, and a huge page can make the kernel move other processes' pages, so they were removed.

## The answers of real aircraft

The mock answers for all of an aircraft's processes at one instant, so its relays sent one packet for them. A real relay sent one for each datagram.
Each process also got a challenge through both relays, and sent both answers through both.
A relay now sends the first receipt and the first prompt heartbeat at once, and puts those of the next 8 ms into one packet. It drops a heartbeat that repeats the previous answer, and a binding waits for its receipt.

Counts from `gerrow sim` with temporary logging, for 48 aircraft on busy machines with 1% loss and 283 commands. The latencies are of four other seeds.

| | Before | A binding waits 3 ms | 8 ms (chosen) |
|---|---|---|---|
| Packets with bindings or receipts, for a command | 11.6 | 5.6 | 4.1 |
| Packets with a single heartbeat, for an aircraft; most are from connecting | 86 | 19 | 19 |
| A command's p50 and p99, ms | 22.6, 69.1 | 22.9, 69.5 | 22.9, 67.1 |

The cost is that the state `bound`, and a second process's change of health, can reach the gateway up to 12 ms later, with the resolution of the relay's timers. A notice of a stop never waits.

A relay also drops the other relay's heartbeats before it decodes them, and wakes once for a period's heartbeats. With 24 real aircraft on four cores and 1% loss, in dev builds, alternately:

| Both relays, for an aircraft-second | 8fe79262 | Changed |
|---|---|---|
| 5 commands a second: time slices | 13.4; 15.3; 14.2 | 10.0; 10.0; 10.0 |
| CPU time, µs | 659; 709; 705 | 601; 617; 608 |
| 50 commands a second: time slices | 30.0; 30.3; 30.0 | 26.4; 27.0; 26.3 |
| CPU time, µs | 1,253; 1,332; 1,322 | 1,104; 1,179; 1,136 |
| A command's p50, ms | 10.7; 11.3; 11.3 | 11.4; 11.1; 11.4 |
| Its p99, ms | 26.3; 27.1; 25.9 | 26.0; 26.2; 27.1 |

The changed build also had other commits. The relays were not measured on a full machine, or on separate ones.

## What stands in the way

- **The idle target is missed**, at 0.8 cores. In the changed code's profile, a packet still has half of the time: 11% for opening its heartbeats, 9% for restoring them from the baseline, and 10% for the poll. Each MAC is still computed twice (2%).
  Only fewer heartbeats would halve that, and every silence timeout rests on their rate.
- **Packets.** At 5 a second from each aircraft, a machine that carries 25,000 should serve about 2,000 aircraft, which leaves room for commands and faults. That is an estimate.
- **A first start** sends 25 packets to each aircraft that only repeat the `HeadRequest` to its channels, until earlier commands have expired.
- **A burst without CPU time.** One run put three replicas, the mock and other programs on four cores, at a load of 100 to 200. The burst took 20 s, the socket dropped 109,000 packets, and 2,093 of 4,000 commands were refused.
  Exactly the others executed. An earlier run on those cores took 3.0 s. The cause was not examined, and 8fe79262 was not run like that.
