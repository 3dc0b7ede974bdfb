# The gateway's throughput

## Problem

One gateway must carry 4,000 aircraft. On 8 busy cores it sustained 370 commands a second, took 8.0 s for one command to each aircraft, and had a p99 of 11.4 s in a failover (bug 680).
`benchmarks/gateway_scale.py` runs three real replicas against mocked aircraft, and checks every reply and the count of executions. In every run below, each acknowledged command executed exactly once.

## Design

One driver thread owns the IDs, the admission and the commits. In each turn it shares all that concerns a single aircraft with up to 11 workers, and waits for them.
A leader for each shard was rejected by reasoning: the uniqueness of IDs, the gaps and MAVLink's state span aircraft. So was a cache of summaries on the followers, which each command invalidates.

## Where the time went

Two guesses were wrong. Signatures do not dominate: they were 9% of the driver's samples under load. And no function is worth optimizing: the kernel had 15%, `malloc` 14%, `memmove` 7%, serialization 5%, SQLite 4%, and none of ours over 4%.
Temporary timers around the driver's phases showed more than the profile. These are percentages of its wall time at 4,000 aircraft, from single runs:

| Revision | Commands a second | Requests and commits | Socket | Admission | Aircraft: on the driver alone | Aircraft: shared | Statuses |
|---|---|---|---|---|---|---|---|
| Workers for packets and polls | idle | 0 | 5 | 0 | 4 | 32 | 13 |
| The same | 1,835 | 10 | 6 | 21 | 18 | 30 | 14 |
| Also for statuses and signatures; fewer reads | 3,189 | 7 | 6 | 12 | 21 | 38 | 13 |
| Also for chain records; 11 workers | 3,953 | 8 | 7 | 16 | 13 | 39 | 15 |

The first failover had a p99 of 3.2 s: 264 ms for the election, 233 ms for reading the journal, and then 3 s in which the driver was saturated. Three causes were found by reading:

1. The leader searched the journal for each head that each controller reported, 32,000 times, although nearly all equal its own.
2. An aircraft counted as having a gap until its first poll, so each submission examined the whole fleet.
3. The aircraft were connected in the order of their numbers, and a request for an unconnected one waited in steps of 100 ms.

## Each change by itself

Each row adds to the one above. 4,000 aircraft and three replicas on an idle virtual machine with 32 cores, release builds without LTO, 3 s for each case, and three rounds through all rows.
Every reply and the count of executions were checked, and no aircraft had an alert. [The final figures](../measurements/gateway-at-4000-aircraft.md) have the other cases.

| Change | Commands a second | Written for each, kB | The leader dies: p99, s |
|---|---|---|---|
| One thread | 1,226; 1,414; 753 | 52 to 54 | 7.8; 6.8; 7.6 |
| Six workers for the packets and the polls, and six connections for a new leader's summaries | 1,562; 2,112; 1,916 | 27 to 28 | 3.7; 3.9; 4.0 |
| The statuses on the workers | 2,062; 2,021; 2,242 | 27 to 29 | 3.6; 3.8; 3.6 |
| The signatures on the workers, which also makes transactions larger | 3,125; 2,816; 3,013 | 22 to 23 | 3.3; 3.8; 3.4 |
| A submission is answered from its commit, and a call shares one read transaction | 2,936; 3,032; 3,092 | 23 | 3.1; 3.0; 3.6 |
| No search for a chain's own head (cause 1); an outcome skips `by_sequence`; an earlier checkpoint | 3,440; 3,151; 2,865 | 22 to 23 | 2.5; 2.1; 2.9 |
| Causes 2 and 3; 96 polls in a turn instead of 256; 16 connections for the summaries | 3,598; 3,919; 3,306 | 23 to 24 | 1.03; 0.92; 1.39 |
| Chain records are read on the workers | 4,075; 4,042; 3,736 | 23 to 26 | 1.41; 1.00; 1.03 |
| 11 workers | 4,845; 4,190; 4,052 | 25 to 26 | 0.94; 1.02; 1.01 |

The parts of a row were not measured apart. Three changes show no gain beyond the spread: the statuses on the workers, the answer from the commit, and the journal's two.

## What did not help

| Attempt | Result |
|---|---|
| `GLIBC_TUNABLES` with 4,000 entries in each bin of the `tcache`, and no trimming | 2,622 commands a second against 3,189, and 3,003 against 3,740 under overload. The failover's p99 was 1.0 s against 1.4. Single runs. |
| SQLite without its memory statistics, which take a global mutex | 4,000, 2,299 and 2,436 against 3,953, 2,233 and 2,559, alternately. In the last two pairs the virtual machine's host withheld about a fifth of the CPU time, which nearly halved the rate. |
| Another allocator | Not tried. It would also be that of every onboard process. |

A turn waits for its slowest worker, so the rate suffers more from a busy machine than the lost CPU time explains. A gateway with under 1,000 aircraft therefore has no workers.

## The first workers

4,000 aircraft behind relays, 5 s for each case, a release build with thin LTO, and everything on one idle virtual machine with 32 cores. Series A and B ran on different machines and revisions, so compare within one.
Each cell is a single run, which is too few to confirm a small difference.

| Case | A: one thread | A: workers | B: one thread | B: workers, idle polls | B: the same, larger `tcache` | Target |
|---|---|---|---|---|---|---|
| Sustained, commands a second | 1,491 | 2,073 | 915 | 1,522 | 1,810 | 12,000 |
| One command for each | 2.8 s | 1.5 s | 2.5 s | 1.8 s | 2.5 s | 1 s |
| 60 commands for each of 64 | 2.7 s | 1.5 s | 3.6 s | 2.1 s | 2.0 s | 2 s |
| p99 at 83 a second, with 50 consoles | 38 ms | 32 ms | 193 ms | 36 ms | 33 ms | 45 ms |
| To those consoles, MB/s | 0.93 | 0.93 | 0.92 | 0.93 | 0.94 | 5 |
| p99 when the leader dies at 1,000 a second | 5.8 s | 3.2 s | 9.2 s | 5.3 s | 4.4 s | 1 s |
| Idle leader, cores | 0.90 | 0.98 | 1.00 | 1.42 | 1.39 | 0.3 |
| Written for a command: at 83 a second; saturated | 149; 64 kB | 152; 39 kB | 149; 66 kB | 152; 40 kB | 150; 40 kB | 16 kB |

- Series A's workers also sustained 1,604 a second under the profiler. Two runs of 14 s in series B gave 1,800 and 1,838, and sealed a segment with 8.3 MB, about 245 B a command.
- Three etcd members on B's machine made 12,093 and 12,392 writes a second (`benchmarks/etcd_writes.py`), which equals 6,100 commands. The target is twice that.
- At 16,200 offered commands a second, in batches, 1,352 a second executed. 87% got 429, and 456 of 28,362 admitted ones were refused, with a median latency of 10 s. So the peak rate is not kept.
- No datagram was dropped in any of these cases but the failover, which has no counter, and no alert blamed an aircraft. In the `tcache` run, the start latched the gateway's own overload alert for 85 aircraft.

| Change | Result by itself | Kept |
|---|---|---|
| Requests share a snapshot of the fleet, and the console asks for its changes, compressed. | 0.93 MB/s. Whole replies would be 6.9 MB each, 345 MB/s. | yes |
| Worker threads handle each aircraft's packets, poll and sends, with the summaries of a failover read on six connections. | Series A: 1.4 times the rate, 0.55 times the failover's p99. The two were not measured apart. | yes |
| The workers send the challenges, and a poll without actions only moves its timer; six workers instead of four. | The ratio to one thread rose from 1.4 to 1.7, across different machines. Idle CPU rose. | yes |
| `GLIBC_TUNABLES` with 2,000 entries in each bin of the `tcache`. | Within the spread of the runs without it. | no |
| Threads before the relays, twice, on a machine at a load of 17. | No status for 40 s: a long turn refreshed only 32. Then too many answers to challenges for the socket. | no |
| A limit of 2 ms on a turn's statuses. | Again no status, at 4,000 aircraft on 8 busy cores. A turn now refreshes every slice that is due. | no |
