# The fleet on separate machines, after moves and shedding

## The questions

On one machine all hosts share their cores, their stalls and a loopback interface, and no host loses power. A 32-core run therefore leaves these questions open:

1. Does a four-core machine carry 16 aircraft, which 4,000 aircraft on 300 machines need? What do the gateway's and the airframes' machines need for ten times 400 aircraft?
2. Does a machine that loses power, pauses, is cut off or returns empty cost at most two frames in a row, with six machines for each aircraft and with three?
3. Does a two-core machine carry 8 aircraft?
4. How many fewer frames does this build miss than b92710e, and with how much CPU time and how many packets?
5. If the first answer is yes: do 4,000 aircraft miss no more than twice the share of 400?

The smallest fleet for 1, 2 and 4 has 25 onboard, 3 gateway and 5 airframe machines of four cores. Question 3 takes 12 onboard machines of two cores, and 5 for the ground.

## The rehearsal

Commit 4053a1a7 and b92710e, both release builds without LTO, on shared virtual machines whose traffic passes through user-space tunnels with an MTU of 1500. Each row is one run of the reference scenario, of 20 to 25 s and with
`ttl_ms = 3000`. **These machines were the busiest that the project has measured:** b92710e missed 45,000 frames per million at 8 aircraft a machine, where it had missed 200 to 25,000.
*Stolen* is the time in cores that the host withheld from an onboard machine, as the mean and the worst. *Busy* and *packets* are an onboard machine's mean, and include the tunnel's CPU time.

| Aircraft; machines | Build | Missed per million | Safe-state frames | Violations | Busy cores | Stolen cores | Packets a second |
|---|---|---|---|---|---|---|---|
| 200; 25 of four cores | b92710e | 45,052 | 1,512 | 0 | 1.41 | 0.69; 2.64 | 13,700 |
| | default | 64,984 | 5,741 | 0 | 1.57 | 0.73; 2.12 | 12,800 |
| 400; 25 | default | 737,294 | 338,328 | 3 | 1.66 | 1.09; 2.65 | 15,500 |
| | three machines | 287,462 | 121,448 | 19 | 1.89 | 0.85; 2.64 | 17,500 |
| 384; 24 | b92710e | 262,453 | 46,654 | 2 | 2.40 | 0.50; 2.43 | 29,600 |
| | no shedding | 606,518 | 61,385 | 11 | 2.85 | 0.63; 2.43 | 35,700 |
| | no shedding, three machines | 291,740 | 16,029 | 4 | 2.64 | 0.51; 1.83 | 30,000 |
| | the same on three of the four cores | 190,151 | 14,107 | 24 | 2.53 | 0.58; 2.09 | 27,800 |
| 96; 12 of two cores | b92710e | 907,533 | 72,404 | 0 | 1.35 | 0.49; 1.05 | 12,800 |
| | default | 776,142 | 87,121 | 0 | 0.94 | 0.50; 0.99 | 6,600 |
| | three machines | 604,242 | 67,139 | 0 | 0.99 | 0.42; 0.97 | 6,400 |
| | no shedding | 937,146 | 68,460 | 0 | 1.33 | 0.55; 0.87 | 11,400 |
| | no shedding, three machines | 706,052 | 25,127 | 4 | 1.48 | 0.41; 0.56 | 12,700 |
| | the same on one of the two cores | 820,042 | 40,808 | 2 | 1.26 | 0.47; 0.91 | 11,300 |
| 72; 12 | default | 767,644 | 64,220 | 0 | 0.76 | 0.65; 1.24 | 5,000 |
| 60; 12 | no shedding, three machines | 206,433 | 1,442 | 0 | 1.12 | 0.47; 1.12 | 9,200 |

Shedding was that of [its first thresholds](../decisions/shedding.md#false-shedding). The gateway's leader took up to 1.4 cores and sent up to 14,400 packets a second for 400 collapsed aircraft, so 4,000 would need about ten gateways.

### Lost machines

Two fleets of 48 aircraft flew together for 112 s on 24 onboard machines, with the reference loss and uplinks and without shedding. One machine at a time lost power for 3 s, was paused for 4 s, was cut off for 4 s, lost power and
returned empty after 11 s, was cut off for 11 s, and was paused for 11 s. The hosts stole 0.62 cores on average, and 1.79 from the worst machine.

| Placement | Missed per million | Longest run | Safe-state frames | Violations | Commands executed |
|---|---|---|---|---|---|
| Six machines | 5,420 | 39 | 262 | 0 | 118 of 118 |
| Three machines | 12,593 | 51 | 654 | 5, of early samples | 118 of 118 |

While a machine is lost, its aircraft need both of the remaining channels or lanes, and so miss what the slower of those misses. Each run of five or more frames among the first 1,000 runs overlapped a stall of a second host.

200 aircraft on 25 machines then flew the reference scenario for 40 s, and lost an onboard machine and, 13 s later, the machine of the gateway's leader. All 178 commands executed once and no promise was violated.
They missed 54,235 frames per million, and no more after either loss than before. The dead machine was emptied. By then all but three hosts were at the load limit, so three slow ones kept their processes.

### The violations

| Violation | Cause |
|---|---|
| P1: a sample that its sensor "never sent", and too few votes | False. A move's fence timed out on a slow host, which still used the old process. The checker ignored that process once its successor had started. |
| P1 and P4: outputs without votes or acceptances | False. A controller whose peers had dropped its keys read a confirmation 2.9 s late. The record took that for its host's frame time, and placed all of the host's events 1.3 s early. A confirmation now counts only in a regular series. |
| P4: a lane's first frames have no outcome | Bug 672: the lane had had no output when the measured interval began. |
| P4: a frame has two outcomes | False. A lane had moved twice while its first process still ran. |
| P4: a sample 5 to 16 ms before its frame | Only with three machines, where a sensor and a lane share a host and the checker can compare their clocks. |
| P3: a command executes 7 to 15 frames after its first binding | Bug 106, also in b92710e. |
| P5: the safe output begins 24 and 44 ms after the last output | In the one that was read, that output had reached the surface 100 ms late. |

The rehearsal's false violations and the early safe output were fixed before the next series.

## The table

Commit 5ea77053 with the last fix of shedding, and b92710e, as release builds without LTO, on other such machines in a quiet half hour. `benchmarks/compare_hosts.py` flew the reference scenario in rotating order, with 3 gateway and 5 airframe
machines (2 beside the two-core ones). A cell has the runs in order. A run lasts 25 s, which is 240,000 frames of 192 aircraft, so one frame is 4 per million. The first run of b92710e had only half of its 10 s to start.

| Aircraft; machines | Build | Missed per million | Safe-state frames | Uplink p99, ms | Busy cores | Mean stolen cores | Packets a second | CPU for an aircraft-frame, µs |
|---|---|---|---|---|---|---|---|---|
| 192; 24 of four cores | b92710e | 12; 188; 4 | 0; 0; 0 | 55; 48; 99 | 1.25; 1.23; 1.24 | 0.13; 0.23; 0.13 | 9,700; 10,000; 9,600 | 1,235; 1,310; 1,256 |
| | default | 0; 25; 21 | 0; 0; 0 | 108; 72; 59 | 1.34; 1.29; 1.39 | 0.14; 0.10; 0.20 | 9,500; 9,600; 9,800 | 1,363; 1,339; 1,441 |
| | no shedding | 88; 4; 0 | 2; 0; 0 | 46; 62; 92 | 1.20; 1.28; 1.27 | 0.16; 0.15; 0.15 | 9,600; 9,500; 9,500 | 1,386; 1,362; 1,349 |
| 96; 12 of two cores | b92710e | 748,217; 766,208; 763,383 | 28,387; 29,789; 29,151 | 1,673; 1,701; 2,043 | 1.40; 1.41; 1.41 | 0.41 each | 14,500; 14,500; 14,200 | 1,576; 1,636; 1,595 |
| | default | 492,350; 490,208; 493,533 | 49,303; 47,420; 47,870 | 310; 1,122; 4,364 | 1.26; 1.25; 1.27 | 0.13; 0.15; 0.16 | 9,200; 9,400; 9,300 | 1,286; 1,320; 1,298 |

No run had a violation. On four cores every command executed, and the default moved 88, 271 and 262 processes. On two cores b92710e executed 133 of 135 commands, and the default 125.

### 16 aircraft for each machine

384 aircraft on 24 four-core machines. Series 1 alternated with the four-core rows above. The others last 18 s, with `ttl_ms = 3000`, and series 2 had machines of its own. The mean stolen time was 0.10 to 0.45 cores.

| Series | Build | Missed per million | Safe-state frames | Violations | Busy cores | Packets a second |
|---|---|---|---|---|---|---|
| 1 | default, with moves | 118,565; 96,867; 201,044 | 32,505; 28,643; 54,964 | 0; 0; 0 | 2.29; 2.26; 2.34 | 24,200; 23,300; 25,800 |
| 2 | b92710e | 16,843; 10,330 | 608; 374 | 0; 0 | 2.07; 2.10 | 23,700; 23,400 |
| | default, with moves | 98,174; 135,006 | 11,723; 30,984 | 0; 0 | 2.25; 2.28 | 25,400; 23,300 |
| | no shedding | 69,123; 81,019 | 2,274; 2,583 | 0; 0 | 2.37; 2.32 | 27,300; 25,800 |
| | no shedding and no moves | 16,244; 11,389 | 271; 359 | 0; 0 | 2.06; 2.15 | 23,900; 23,300 |
| | three machines, with moves | 9,442; 1,438 | 369; 11 | 1; 5 | 2.11; 2.04 | 19,700; 18,400 |
| 3 | no moves | 18,678; 171 | 165; 0 | 0; 0 | 2.19; 2.07 | 24,100; 19,700 |
| | no shedding and no moves | 11,059; 5,431 | 381; 437 | 0; 1 | 2.14; 2.07 | 21,800; 19,900 |
| 4 | **default, with [the limit on moves](../decisions/automatic-moves.md#dense-fleets)** | 8,420; 9,702; 4,138 | 560; 450; 178 | 0; 0; 0 | 2.10; 2.19; 2.05 | 20,800; 20,500; 19,900 |
| | b92710e | 0; 5,038; 3,183 | 0; 462; 169 | 0; 2; 0 | 1.99; 2.06; 2.03 | 19,500; 20,200; 21,700 |
| | b92710e with 192 aircraft | 0; 17; 0 | 0; 0; 0 | 0; 0; 0 | 1.28; 1.33; 1.32 | 9,600; 9,600; 9,500 |

The violations that were read are late commands (bug 106) and, with three machines, early samples (bug 761). In series 4 the default executed every command, with an uplink p99 of 151, 243 and 307 ms. It lost all three pairs to b92710e,
and most of its misses came in one or two seconds of each run.

### One lost machine at a time

192 aircraft on 24 four-core machines flew for 125 s with default settings and the reference loss and uplinks, through the six faults of the rehearsal. Then the machine of the gateway's leader lost power. Each placement ran once, on its own machines.

| Placement | Missed of 1.2 million | Longest run | Safe-state frames | Violations | Commands executed | Uplink p99, ms | Stolen cores |
|---|---|---|---|---|---|---|---|
| Six machines | 72 | 4 | 0 | 0 | 535 of 535 | 56 | 0.13; 0.37 |
| Three machines | 772 | 15 | 74 | 5 | 535 of 535 | 107 | 0.26; 0.92 |

With six machines, 59 of the 72 frames were missed in one second, when a second host stalled 6 s after a power loss. The three-machine fleet's violations were false: a lane had moved to a host, back, and there again while that host was paused (bug 764).

## The targets

| Target | Result |
|---|---|
| 8 aircraft a machine: a tenth of b92710e, or under 10 when that is under 100 | **Missed.** 4.4 times fewer in the sum, of 11 frames against 49, which is too few to tell. On the busiest machines there was no gain. |
| 16 a machine: no more than b92710e with 8 | **Missed**, at 4,138 to 9,702 against 0 to 17. |
| Two cores: under 10,000 | **Missed.** Half of the frames are shed or missed. |
| A third less CPU time and packets | **Missed.** A machine takes 8% more CPU time, and sends 1% fewer packets. |
| A lost machine: no violation, no safe state, at most two missed frames in a row | Met on quiet machines, except for runs of up to 4 while a second host stalled. Missed on the busiest ones. |
| 4,000 aircraft | **Not run.** At its density a tenth of that fleet entered the safe state and missed the uplink target even on quiet machines, and collapsed on busy ones. |

### The roofline and the profile

A machine with 8 aircraft has 400 aircraft-frames a second, and sends 24 packets for each. The best pattern needs 17, so the floor is 6,700 packets a second against 9,600. At 16 aircraft the first attempts alone are 19,200, and the bare pattern
strains such a machine at 23,000. That leaves a fifth for repairs, which explains why a tenth more load collapses it. A two-core machine with 8 aircraft has the same load for each core, and less room for its tunnel.

`perf` on one onboard machine of the rehearsal, with 8 aircraft, for 5 s:

| Where | Share of the time that was not idle |
|---|---|
| The fleet's processes in the kernel: sockets, polling and wake-ups | about 35% |
| Their own code | 22% |
| The tunnel | 30% |
| The virtual devices' workers, and the rest | about 13% |

So code without any cost would save a fifth. The rest needs fewer packets, which [relays](../decisions/packet-sharing.md) and [three machines](../decisions/three-machines.md) both bought at too high a price.
