# Where the time goes

## The questions for separate machines

On one machine all hosts share their cores and stalls, and a datagram arrives within its sender's system call. So only separate machines can answer these:

1. Where does a frame's time go with 400 aircraft on 60 four-core machines, before and after the changes, and how far is that from the bare message pattern?
2. Does a four-core machine carry 16 aircraft?
3. Do 4,000 aircraft fly on 300 such machines, through one command to every aircraft and the loss of an onboard machine and of a gateway's leader? A tenth of that is the rehearsal.

## Method

The machines are shared four-core virtual machines, joined by a user-space tunnel with an MTU of 1500. *Stolen* time is what their physical hosts withheld. Builds are release builds without LTO, unless a row says *dev*.
The job is `gerrow run scenarios/reference.toml --scale-rates --hosts …`, with `uplinks.ttl_ms = 2000`. Time slices and the time in the run queue are from `schedstat`, and the phases from the flight record. A cell with three figures has three runs.

**The limit** is a program that sends only a frame's first attempts between 11 processes, with no loss, fault, MAC, law, recorder, airframe or gateway. It flew for 12 s on the same onboard machines, between the other runs.
[One machine](where-the-time-goes-on-one-machine.md) has its own table.

## Before: commit 8fe79262

400 aircraft for 30 s, on 50 onboard, 3 gateway and 7 airframe machines, with the seeds 8001 to 8003. The builds alternated.

| | The limit | b92710e | 8fe79262 |
|---|---|---|---|
| Missed frames per million | 4; 590; 187 | 43; 3,232; 5,192 | 93; 305; 187 |
| Frames in the safe state | | 0; 169; 423 | 0; 10; 8 |
| A frame's median, ms | 2.5; 2.7; 2.9 | 3.3; 4.0; 4.2 | 3.1; 3.1; 3.1 |
| Its p99, ms | 7.9; 10.8; 9.4 | 9.1; 14.3; 14.2 | 9.8; 10.3; 9.1 |
| A command's median, ms | | 43; 43; 48 | 40; 40; 41 |
| Its p99, ms | | 100; 89; 475 | 83; 99; 72 |
| Time slices for an aircraft-frame | 11 at least | 26.6; 28.4; 29.6 | 26.9; 27.2; 26.5 |
| Processes moved off slow machines | | | 615; 579; 536 |
| Stolen from an onboard machine in use, cores | 0.20; 0.28; 0.33 | 0.19; 0.36; 0.42 | 0.22; 0.23; 0.20 |

Every command executed, and no promise was violated. The moves emptied the five or six slowest machines, which the limit can't do. That is why 8fe79262 is level with it.

**Phases** of the second run, in ms from the frame boundary. In the others, the half and the 90% agree within 0.6 ms, and the last is 2 to 6 ms earlier.

| Phase | Half | 90% | Last, in the median frame | Long tail | The last is on the slowest tenth of the machines |
|---|---|---|---|---|---|
| sample | 0.0 | 0.5 | 13.7 | 13.2 | 67% |
| vote | 1.5 | 3.9 | 17.9 | 14.0 | 75% |
| delivery | 2.6 | 5.4 | 15.9 | 10.5 | 53% |
| application | 3.1 | 6.3 | 18.7 | 12.4 | 66% |

**An onboard machine's four cores,** over the whole run, since the frames are spread over the 20 ms:

| Computing (user space) | Sending and switching (kernel) | Waiting for the disk | Stolen | Idle, waiting for a timer or a datagram |
|---|---|---|---|---|
| 9% | 29% | 0.0% | 6% | 56% |

The frame's processes run for 56% of a core, in 12,100 time slices a second, and each slice first waits 0.17 to 0.24 ms for its core. The tunnel and the kernel's workers run for 97% of a core, for 11,500 packets a second each way.
So **a packet between machines costs about 85 µs, and a wake-up 46.**

**Why the last were last.** A machine's stolen time and its p99 of `sample`, which waits for no other machine, correlate at 0.68, 0.90 and 0.73.

### At twice the density

384 aircraft for 15 s on two sets of 24 onboard machines, which lost 0.3 to 0.6 cores on average and 1.2 to 2.5 at worst. One run on each set.

| Variant | Missed per million | Frames in the safe state | Packets for an aircraft-frame | Busy cores | Violations |
|---|---|---|---|---|---|
| The limit | 102; 5,269 | | 19; 21 | | |
| b92710e | 158,319; 37,413 | 5,464; 1,158 | 37; 28 | 2.4; 2.1 | 0; 0 |
| 8fe79262 | 100,351; 263,500 | 15,467; 57,397 | 31; 28 | 2.3; 2.1 | 0; 21 |
| without shedding | 95,802; 57,191 | 1,896; 996 | 38; 33 | 2.6; 2.3 | 0; 0 |
| and not pinned | 241,299; 113,816 | 12,377; 6,569 | 40; 31 | 2.7; 2.3 | 0; 0 |
| without shedding, `three_machines` | 3,941; 86,694 | 16; 5,358 | 25; 28 | 2.1; 2.1 | 5; 26 |

800 aircraft on all 60 machines missed 136,945 per million with 26 violations, where the limit missed 7,673. The violations that were read are of P4: suspended lanes that marked no frame, and with `three_machines` early samples (bug 761).

- **The cores are not the limit; the packets are.** Each machine's tunnel is one thread, which takes 42% of a core at 11,500 packets a second, and so about all of one at 27,000. That is 34 packets for an aircraft-frame, and fewer on a slow machine.
- **Late input causes more packets.** In one second of a collapsed run, the sampled machines sent 49 for an aircraft-frame, against 25 in a healthy one. The lanes' statuses and requests were about half of the excess.
- **Shedding made it worse.** With 800 aircraft, 22 of 50 hosts suspended aircraft while their cores were 40% idle.

**The rehearsal** of the hard case had 400 aircraft on 24 onboard machines for 30 s, with the default `ttl_ms`. It missed 51% of the frames, and 485 of 641 commands executed. Without shedding it missed 33%, 633 executed, and one setpoint
executed 12 frames after its first binding (P3), because its aircraft missed five frames and entered the safe state.

## The steps

Dev builds on 24 onboard machines without shedding, one run of 10 to 12 s each. The two series had different machines: in the first, one or two lost 1.5 to 2.5 cores, and those of the second were all slower.
*Triggers* and *silence* are the two steps of the change to the onboard protocol, and the second includes the first and the [devices' changes](devices-and-supervisor.md).

| Series | Aircraft a machine | Build | Missed per million | Time slices | Packets for an aircraft-frame |
|---|---|---|---|---|---|
| 1 | 16 | the limit | 3,917 | | 21 |
| | | 8fe79262 | 198,776 | 35.6 | 36 |
| | | triggers | 102,461; 175,078 | 25.4; 29.2 | 29; 33 |
| | | the same on three of the four cores | 81,046 | 27.1 | 32 |
| | 8 | triggers | 61 | 17.9 | 25 |
| 2 | 16 | the limit | 282 | | 19 |
| | | 8fe79262 | 675,846 | 42.0 | 42 |
| | | silence | 531,810; 345,794 | 37.3; 33.8 | 34; 33 |
| | | the same without loss or faults | 389,318 | 35.4 | 34 |
| | | the same on three of the four cores | 329,057 | 30.3 | 31 |
| | | the same with 400 aircraft on 25 machines, which form no closed groups of six | 674,746 | 38.0 | 33 |
| | 12 | 8fe79262 | 49,194 | 32.0 | 32 |
| | | silence | 8,333 | 20.8 | 25 |
| | 8 | silence | 52 | 18.3 | 24 |

The two collapsed runs of *silence* with loss had 5 and 4 violations of P3, and that of 8fe79262 none. About as many commands were late in each, and a recorded stall excused the others.

**Wrong guess:** that requests for lost datagrams drive the collapse. It happens without any loss. A missed frame costs more than a good one: the lanes then send 6 to 7.5 statuses instead of 0.8, and wake 13 times instead of 5.6.

## The hard case

The reference scenario with scaled rates and default settings for 30 s, on 276 onboard, 9 gateway and 15 airframe machines, with three gateways. The build was this work's at its last merge but for some corrections.
After 15 s every aircraft got a cargo release. A tenth of a second later, all processes of one onboard machine and of one gateway's leader were stopped, and 6 s after that killed. Each size flew once.

| | Rehearsal: 348 aircraft on 24 | 240 on 24 | **4,000 on 276** | 2,400 on 276 |
|---|---|---|---|---|
| Aircraft a machine | 14.5 | 10 | 14.5 | 8.7 |
| Missed frames per million | 97,646 | 25,589 | 38,242 | 2,047 |
| Frames in the safe state | 13,083 | 912 | 117,357 | 1,303 |
| Commands executed | 553 of 560 | all 381 | 6,171 of 6,463 | 3,897 of 3,898 |
| The others | 4 refused, 3 lost | | 276 lost, 8 refused, 8 unknown | 1 lost |
| Executed twice | 0 | 0 | 0 | 0 |
| A command's median; p99; maximum, s | 0.16; 1.1; 9.2 | 0.12; 0.8; 8.5 | 0.17; 3.0; 10.7 | 0.14; 1.7; 9.8 |
| Commands over 5 frames after their first binding, outside the timing conditions | 11 | 11 | 339 | 185 |
| Violations | none | 1 of P3 | none | none |
| Busy; stolen cores of an onboard machine | 2.3; 0.25 | 1.8; 0.25 | 1.8; 0.38 | 1.5; 0.42 |
| Cores of the busiest gateway machine | 0.9 | 0.6 | 2.4 | 1.5 |

The two lost machines' records are missing, so each promise is only partly checked. The violation is a command that executed 34 frames after its first binding, 0.7 s after the two losses; its record was not read.

**4,000 aircraft start, and stay correct, but they don't fly well.** They missed about 2,500 frames a second before the peak, and 11,000 after it. Most of the lost commands belong to one slow airframe host ([bug 1451](../bugs/1451-fleet-command-overloads-a-slow-airframe-host.md)).
24 onboard hosts suspended aircraft at some time. With 2,400 aircraft, 5,414 processes moved off slow machines, and the fault injector crashed 26 times ([bug 1450](../bugs/1450-moved-channel-crashes-when-it-forges.md)).

With 2,400 aircraft, from the 248 machines whose export had finished:

| Phase | Half | 90% | Last, in the median frame | Long tail |
|---|---|---|---|---|
| sample | 0.1 | 0.7 | 17.8 | 17.1 |
| vote | 2.2 | 5.8 | 19.4 | 13.6 |
| delivery | 4.1 | 8.1 | 19.5 | 11.4 |
| application | 4.7 | 9.0 | 19.8 | 10.8 |

An onboard machine computed for 8% of its time, was in the kernel for 29%, waited for its disk for 0.2%, lost 11%, and was idle for 52%. Stolen time and the p99 of `sample` correlate at 0.82.

## After: commit f7c6edb7

The same job on 60 other machines, with the seeds 8101 to 8103. **These were three to four times as busy as those of the first table,** so compare only within this one. The later fix of [bug 1480](../bugs/1480-intermittent-sensor-fault-exhausts-the-requests.md) gave some repairs back, and has the next section.

| | The limit | b92710e | f7c6edb7 |
|---|---|---|---|
| Missed frames per million | 6,037; 10,985; 7,565 | 133,338; 89,420; 17,015 | 85,780; 31,252; 34,305 |
| Frames in the safe state | | 23,213; 11,504; 955 | 12,738; 1,377; 2,281 |
| A frame's median, ms | 6.3; 6.8; 5.1 | 7.2; 8.9; 6.5 | 7.7; 7.3; 7.4 |
| Commands not executed, of about 245 | | 0; 1; 0 | 1; 0; 0 |
| A command's median, ms | | 98; 85; 81 | 106; 78; 73 |
| Its p99, ms | | 781; 316; 291 | 945; 202; 298 |
| Time slices for an aircraft-frame | 11 at least | 36.1; 37.1; 32.3 | 30.6; 27.9; 28.6 |
| Stolen from an onboard machine in use, cores | 0.75; 0.79; 0.64 | 0.79; 0.87; 0.64 | 0.78; 0.78; 0.81 |

No promise was violated.

| Phase of the second run | Half | 90% | Last, in the median frame | Long tail | The last is on the slowest tenth of the machines |
|---|---|---|---|---|---|
| sample | 0.1 | 1.5 | 17.9 | 16.4 | 37% |
| vote | 3.6 | 8.4 | 19.5 | 11.1 | 35% |
| delivery | 6.6 | 12.4 | 19.7 | 7.3 | 19% |
| application | 7.5 | 13.8 | 19.8 | 6.0 | 18% |

| Computing (user space) | Sending and switching (kernel) | Waiting for the disk | Stolen | Idle, waiting for a timer or a datagram |
|---|---|---|---|---|
| 8% | 27% | 0.0% | 20% | 46% |

Each time slice first waited 0.38 to 0.47 ms for its core. Stolen time and the p99 of `sample` correlate at 0.88, 0.84 and 0.87. The median machine lost 0.7 cores, so no move could escape it.

Two sets of 24 onboard machines then flew for 15 s. A cell has the first set's runs, and after the slash the second's. They lost 0.7 to 0.9, and 0.4 to 0.6 cores.

| Aircraft a machine | Build | Missed per million | Frames in the safe state | Commands not executed | Their p99, ms | Violations |
|---|---|---|---|---|---|---|
| 16 | the limit | 75,385 / 1,917 | | | | |
| | b92710e | 423,365 / 201,472 | 29,453 / 16,432 | 2 / 2 | 1,202 / 1,596 | 2 / 0 |
| | f7c6edb7 | 411,708; 261,368 / 61,052; 129,448 | 50,817; 31,874 / 1,487; 21,339 | 5; 3 / 0; 1 | 1,487; 1,676 / 239; 166 | none |
| 12 | f7c6edb7 | 146,847 / 9,028 | 22,394 / 31 | 1 / 0 | 605 / 170 | none |

Two earlier runs of nearly that build at 16 a machine, on slower processors, missed 338,433 and 350,616, with one violation of P3.

## The final code

With the fix of bug 1480, on 60 further machines that were nearly as busy, and with the seeds 8201 to 8203. No promise was violated, and every command executed.

| | The limit | b92710e | Final |
|---|---|---|---|
| Missed frames per million | 2,266; 629; 1,528 | 72,887; 82,488; 47,175 | 33,027; 16,352; 16,882 |
| Frames in the safe state | | 11,994; 14,370; 4,253 | 1,813; 412; 889 |
| A frame's median, ms | 5.1; 4.9; 5.1 | 7.1; 7.6; 7.4 | 7.3; 6.9; 6.5 |
| A command's median, ms | | 79; 82; 66 | 79; 67; 60 |
| Its p99, ms | | 1,059; 327; 287 | 236; 247; 172 |
| Time slices for an aircraft-frame | 11 at least | 33.6; 34.6; 34.1 | 30.7; 29.5; 27.9 |
| Packets for an aircraft-frame | 21; 20; 21 | 33; 34; 33 | 33; 32; 31 |
| Stolen from an onboard machine in use, cores | 0.62; 0.58; 0.61 | 0.67; 0.71; 0.68 | 0.71; 0.63; 0.62 |

| Phase of the second run | Half | 90% | Last, in the median frame | Long tail | The last is on the slowest tenth of the machines |
|---|---|---|---|---|---|
| sample | 0.1 | 1.4 | 17.5 | 16.1 | 45% |
| vote | 3.5 | 7.6 | 19.4 | 11.8 | 45% |
| delivery | 6.2 | 11.3 | 19.5 | 8.2 | 27% |
| application | 7.0 | 12.9 | 19.8 | 6.9 | 27% |

An onboard machine computed for 10% of its time, was in the kernel for 29%, did not wait for its disk, lost 16%, and was idle for 46%. Stolen time and the p99 of `sample` correlate at 0.87.

With 16 aircraft a machine, on two sets of 24 that lost 0.6 to 0.7 cores, the limit missed 10,154 / 14,395 per million. The final code missed 176,316; 212,215 / 154,635; 257,497, with no violation.
Three commands of the second run did not execute, and the p99 was 611; 800 / 316; 1,369 ms. 8fe79262 did not fly beside these runs, so **they don't show how much of the gain over b92710e is new**; only [the steps](#the-steps) do.

## The targets on separate machines

| Target | Result | What stands in the way |
|---|---|---|
| 17 time slices, from 35 | **Missed.** 28 to 31 on busy machines, where b92710e takes 34. On quiet ones, 18 before the fix of bug 1480, from 27. | A stage whose [trigger](../decisions/triggers.md) is late wakes for every datagram again. |
| Missed frames within twice the limit | **Missed.** 15, 26 and 11 times. On quiet machines 8fe79262 was already level with it. | Late input and missed frames cause further packets, and the limit has no such feedback: 31 to 33 for an aircraft-frame against 21. |
| A quarter of b92710e's | **Missed.** 0.45, 0.20 and 0.36 times, and 0.33 in the sum. | The same. |
| 16 aircraft a machine | **Missed.** No violation in four runs, but only one executed every command with a p99 under 500 ms. | A healthy frame has 24 packets, which leaves a machine's one tunnel thread a quarter of headroom or less. The statuses after a miss use that up. |

The next step is a missed frame that needs no announcement: a channel would have to learn of the miss from the next frame's ordinary traffic. [Cutting the statuses alone](../decisions/congestion.md) gained too little.
