# The devices and the supervisor: what grows with the fleet, and what a frame pays for them

## The problem

400 aircraft used 7 machines for their airframes alone, and 4,000 on 300 machines would use 47. On one machine the device process took 45% of a core for 675 aircraft, in ticks that delay the frames of its core.

All figures are from dev builds on four cores of a busy 32-core machine, with the reference scenario. *Seven hosts* are six onboard hosts and one airframe host on loopback addresses, with 48 aircraft. Times are µs for an aircraft-frame, from `schedstat`.

## One host of 4,000 aircraft on 300

Each host was started alone. None of this needed a change.

| | Onboard host | Airframe host | Gateway host |
|---|---|---|---|
| Processes started after, with `gerrow run`; with `gerrow host` | 0.11; 0.56 s | 0.12; 0.37 s | 0.44; 0.48 s |
| The supervisor's peak memory | 87 MB | 87 MB | 113 MB |
| The supervisor's CPU time under `gerrow host`, with no peer running | 1% | under 1% | 6%, with 300 resolver threads |

`gerrow keygen` takes 4.6 s and writes 41 MB. A host has two gossip exchanges a second, and only with hosts that share one of its aircraft.

The number of device links follows from the placement. They are fewest if the onboard hosts are a multiple of six, since those then form closed groups. The price is that a slow host's extra traffic falls on five neighbors instead of ten; that was not measured.

| Onboard hosts; airframe hosts | Aircraft for each | Links of an onboard host, mean; of an airframe host, most |
|---|---|---|
| 250; 47 (the default) | 16.0; 83 to 98 | 3.8; 24 |
| 276; 21 | 14.5; 190 | 1.4; 24 |
| 277; 20 | 14.4; 197 to 214 | 1.8; 29 |
| 282; 15 | 14.2; 268 | 1.3; 30 |

The checks found three bugs: a [socket that overflowed in a stall](../bugs/1440-stall-of-an-airframe-host-loses-outputs.md), the [limit on moves with several gateways](../bugs/763-moves-of-several-gateways-overload-a-dense-fleet.md), and a
[spin in the drain](../bugs/1441-drain-spins-on-a-preempted-sender.md).

## The limit

Three lanes' outputs are about 3 × 90 B for an aircraft-frame, and a link needs one datagram in each tick: 0.25 packets each way on seven hosts. The physics itself is about 1% of the device process's samples.
With 2,000 aircraft, synthetic outputs and no other process, the device process takes 4.8 µs, and 4.2 in the safe state. So one thread serves at most 4,000 aircraft. The rest of its cost in a fleet is cold caches and wake-ups.

## The changes

**Acknowledged outputs.** Each output crossed the network three times. It is now repeated only until the airframe's host acknowledges its datagram, and still at most three times, so a loss costs what it did.
The acknowledgement rides last in a datagram that is sent anyway. An earlier release stops decoding there, and fleets of both releases flew without a violation, with either on the airframe host.

| Seven hosts, alternately | Before | Acknowledged | And the next two changes |
|---|---|---|---|
| Packets to the airframe host | 0.70; 0.69; 0.68 | 0.43; 0.43; 0.44 | 0.44; 0.44; 0.42 |
| Their bytes | 848; 843; 836 | 436; 423; 451 | 464; 439; 416 |
| The airframe host's device process | 27.9; 27.9; 25.3 | 22.6; 22.8; 22.1 | 19.3; 28.4; 19.9 |
| The onboard hosts' device processes | 29.2; 30.7; 26.8 | 26.7; 26.3; 23.7 | 19.4; 22.0; 20.1 |
| Missed frames of 33,600 | 0; 262; 189 | 1; 0; 1 | 157; 5,024; 0 |

Builds ran on the same cores, and the hosts have normal priority. The record of the run with 5,024 was not kept. Ten repeats of its seed missed 0 seven times, 1, 144 and 801; in the last, other load had stalled the airframe host for 260 ms, and most misses were late votes.
On one machine the hosts' ticks coincide, so many acknowledgements come a tick late. Separate machines were not measured.

**Idle ticks and prefetching.** Half of an aircraft's ticks have no input and no timer, and read all its state to find that out. They now only advance its clock. The others prefetch the state of eight aircraft at a time, and share one buffer of actions.
With 65 aircraft side by side on one host: 15.6; 14.2; 14.5 before, and 11.4; 10.5; 10.8 after. These parts were not timed apart.

**Spread checkpoints.** A host's airframes start together, so one tick in each second stored every checkpoint. They now have eight phases, one for each writer thread.
The fifth-longest tick in 5 s of 65 aircraft fell from 488; 496; 458 µs to 343; 362; 376. In one run each of 130 aircraft, the longest was 2.3 ms at first, 1.5 ms with the idle ticks, and 0.7 ms with this.
It costs up to 0.7 µs: 11.4; 9.8; 10.4 before and 11.5; 10.2; 11.1 after, with the writers.

**Prefetching in the drain.** 1.77; 1.78; 1.76 µs before, and 1.23; 1.09; 1.10 after. Not storing the unchanged failure flag in every ring gained nothing measurable.

The simulator's report of 200 seeds is identical before and after the changes to the airframe.

## What failed

| Attempt or guess | Result |
|---|---|
| Huge pages and a larger thread cache for the device process's heap | 14.7 µs against 15.0, in one run of 40 aircraft. Not kept. |
| Starting all processes of one role first, so that flying aircraft don't slow the spawning | 145 aircraft flew after 3.4 to 4.5 s in five orders, against 3.7 and 3.9 s. Aircraft that lack a role cost CPU time too. Not kept. |
| The devices' traffic feeds a collapse. | No. With two thirds of the frames missed it is 1.6 packets a frame against 1.0. |
| Keys, layouts or gossip grow badly with 300 hosts. | No; see above. |

## What stands in the way

- **The discrete actuators' queries** are 0.28 packets a frame between hosts, as many as all quantities, and over half of the device process's wake-ups on one host. Their interval belongs to the protocol.
- **The profile is flat.** After the changes, the kernel has 28% of the device process's samples and `memmove` 11%, mostly for values of 400 to 500 B. No other function has 3%.
- **The record** takes 3.5 µs on one host and 9 on seven, where each host compresses its own block for each aircraft.
- **A start** costs over 1.3 ms of CPU time for each process, of which over a quarter is the C library's `cpuid` instructions, which trap in a virtual machine. It runs below the priority of the aircraft that already fly, so its time grows as they fill the cores.
  140 aircraft on four cores fly after 3.4 to 3.8 s, and stop in 1.2 s.
- **Memory** is 8 MB for an aircraft. Each onboard process has 420 to 470 KiB of its own, and 32 to 36 KiB of page tables.
