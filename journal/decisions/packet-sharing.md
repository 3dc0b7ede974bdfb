# Sharing packets between machines

**Problem.** 400 aircraft on 50 two-core virtual machines missed 8,000 to 20,000 frames per million
([separate-machines.md](../measurements/separate-machines.md)). Each datagram was a packet through a user-space tunnel, which took 28% of a
core, and 8 aircraft with one phase sent to the same machine at the same moment.

**Result.** Relays were built and then removed; commit 41f8a46 holds them. They take a third off the tunnel's work and may shorten the longest
outages, and they cost the fleet's own processes 40% more CPU and 1.4 ms of latency. They don't rescue a slow machine.

## Design

A process's address for a remote peer is a local relay's proxy port for that name and lane, so the bus is unchanged. The
relay takes the aircraft and the sender from the source port and not from the header, which a liar writes. The receiving
relay accepts an entry only from the relay of its sender's machine, and sends it on from the proxy of the sender, so
receivers mute by address as before. A sender above 5,000 datagrams a second is dropped by a socket filter.

A shared-memory ring in place of the loopback hop would save most of the relay's CPU, but the bus has to stay sockets.

## Options

All runs: the reference scenario with scaled rates, two-core virtual machines (AMD EPYC), MTU 1500, release builds without
LTO, alternated. CPU is in µs per aircraft-frame. One slow machine can change a run's misses a hundredfold, so single runs
show only latency and cost.

96 aircraft on 12 machines and a gateway's, one run of 12 s each:

| Variant | Missed per million | p50 / p99 ms | CPU | Tunnel, % of a core |
|---|---|---|---|---|
| Start | 5,573 | 3.4 / 12.4 | 907 | 28 |
| `controller:0` with the actuators | 5,417 | 3.1 / 8.8 | 890 | 24 |
| One relay on each machine, by itself | 486 | 4.1 / 10.3 | 1,507 | 21 |
| Both | 608 | 2.9 / 7.4 | 1,351 | 18 |
| Both, everything on one core | 3,611 | 3.8 / 11.5 | 1,143 | 17 |
| Both, with a relay and a core for the actuators' side and one for the computers (kept) | 260; then 13,281 with a slow machine | 3.4 / 7.5 | 1,152 | 17 |
| The same cores without relays | 6,267 | 3.4 / 13.2 | 884 | 26 |
| Kept, with the relay's priority below the others' | 677 | 3.4 / 7.6 | 1,236 | 17 |
| Kept, with phase groups of 4 | 0; then 50,677 and 2,101 | 2.7 / 6.8 | 1,192 to 1,476 | 19 |

**Wrong guess.** These runs suggested a tenfold gain. It was mostly luck with the slow machine. At 10 aircraft a machine
the relays alone missed as much as no relays; what helped was fewer repairs, and then a short wait after a packet arrives.
Without that wait each of a group's packets wakes the same 8 processes again, and the tunnel, which has normal priority,
waits behind them.

120 aircraft on the same machines, runs of 10 s:

| Relays | Repairs when congested | Missed per million | CPU | Tunnel waits for a core, % of the time |
|---|---|---|---|---|
| no | every frame | 73,350, 58,067, 201,100 | 1,007 to 1,255 | 27 |
| no wait | every frame | 94,433, 97,650, 178,667 | 1,469 to 1,653 | 36 |
| 500 µs | every frame | 20,450, 55,333, 29,267 | 1,264 to 1,361 | 19 |
| no | 1 in 16 | 8,167, 12,033, 5,467; 2,133, 6,783, 917 | 897 to 958 | 25 |
| no wait | 1 in 16 | 1,600, 46,367, 21,283 | 1,321 to 1,354 | 36 |
| 500 µs | 1 in 16 | 4,450, 3,383, 7,833 | 1,176 to 1,235 | 19 |
| 250 µs (kept) | 1 in 16 | 1,867, 1,600, 767 | 1,267 to 1,307 | 22 |

400 aircraft on 50 machines, runs of 20 s; in the last two rows 10 s, with 120 babblers a minute as the only faults:

| Variant | Missed per million | Longest run | p50 ms | CPU | Tunnel, % of a core |
|---|---|---|---|---|---|
| Relays | 6,828, 3,600, 7,365 | 14, 22, 23 | 5.2 to 5.7 | 1,300 | 17 |
| Relays without the wait | 935, 1,045, 13,475 | 6, 6, 28 | 4.5 to 4.9 | 1,300 | 19 |
| No relays | 2,655, 3,252, 14,310 | 8, 34, 55 | 3.7 to 4.1 | 930 | 26 |
| The build before relays, placement and backoff | 962, 12,412, 7,530 | 6, 50, 28 | 4.5 to 4.6 | 1,000 | 28 |
| `udp-reference`, pinned FIFO | 610, 11,868, 17,600 | | 4.4 to 4.7 | 710 | 36 |
| Babblers, relays | 4,885, 540, 2,350 | 16, 4, 13 | 5.7 to 5.9 | 1,280 | 17 |
| Babblers, no relays | 7,270, 1,815, 2,820 | 28, 11, 19 | 3.6 to 4.0 | 950 | 27 |

**Choice.** At this load no variant differs from another by more than the runs do. In nine adjacent pairs with and without
relays (the last three at 120 aircraft, and both comparisons at 400), relays missed fewer frames in seven and had the shorter
longest run in eight. The wait was chosen on the first three pairs, which favours relays. Those two figures rank above CPU. The machines were equally busy either way (46%), since the
tunnel saves what the relays spend. A second wrong guess was that a babbler saturates its machine's link without a relay: at 8
aircraft a machine it cost nothing visible.

They were first made the default on those pairs, and that was reversed. Of the six pairs that didn't serve for tuning they won
four, which chance gives one time in three. Against that stand a certain 40% of CPU time, and a new process whose failure cuts 8
aircraft's actuators off from their channels.

## Removal

No run showed a gain beyond the noise, so the switch had no measured reason to exist. It cost about 500 lines, a kind of process, and
a rule in the placement: 8 aircraft shared a phase so that their datagrams could share packets. With three lanes that rule only
makes a machine's work arrive in bursts, so each aircraft has its own phase again.

The promise check's mode `relays` (seed 8203, 943 process faults, 7,236 commands) held with 3 timing overruns, and the flights beside it
had 4. Each overrun is one missed frame, which began 5 to 8 ms after one host's relays in `relays` resumed from a pause of 2 s. Six of the
seven are the same frame, in three separate flights that shared their cores.

The load after a resumption is the likely cause, and not a stall of the machine. Within 45 ms of each of the five resumptions, the
unrelated `hosts` flight applied an output 3 to 17 ms into its frame or missed one, against a 99th percentile of 1.0 ms. After each of
the five kills of relays, its outputs stayed below 2 ms. The run doesn't show whether a resumption costs a frame when each host has its
own cores.
