# An aircraft on three machines

**Problem.** On separate machines, [packets and wake-ups](../measurements/redesign-timing.md#the-profile-and-a-second-comparison) take seven eighths of the CPU time, and most missed frames run out of time in their last
two hops. A sensor, a channel and a lane on each of three machines need 16 crossing datagrams where six machines need 21.

**Decision.** It is [selectable](#the-second-attempt), and not the default. The first attempt was withdrawn. Commit ab65f0c has it, with its docs, and reverting c0112d0 brings it back.

## Each change

88 aircraft on four sets of 11 four-core machines, the reference scenario for 20 s, no LTO. Each row adds to the one above it. CPU is a whole machine's, in percent of a core.

| Series | Variant | Missed per million | p50, ms | CPU | Context switches a second |
|---|---|---|---|---|---|
| 1 | six machines | 1,341; 2,580; 955; 591 | 5.1 to 6.8 | 150 | 41,400 |
| | three machines | 11; 1,784; 34; 5,693 | 3.5 to 6.4 | 144 | 39,400 |
| | no ring exchange; a lane informs and asks only the channel beside it | 0; 68; 1,750; 80 | 3.5 to 4.3 | 134 | 40,200 |
| 2 | six machines | 4,920; 250; 91; 23 | 4.6 to 5.7 | 152 | 43,700 |
| | the last row of series 1 | 182; 227; 57; 23 | 3.5 to 4.3 | 141 | 40,100 |
| | datagrams that can't complete a quorum wake nobody | 45; 34; 1,216; 148 | 3.4 to 4.8 | 136 | 36,700 |
| | one phase for the aircraft of a placement | 45; 136; 102; 170 | 3.7 to 4.9 | 129 | 36,000 |
| | and one of: `SCHED_BATCH` | 23; 80; 34; 23 | 3.5 to 4.5 | 130 | 35,900 |
| | or one core | 227; 42,534; 489; 852 | 3.9 to 8.8 | 128 | 36,300 |
| | or no certificate held back | 34; 909; 2,625; 0 | 3.5 to 5.4 | 134 | 36,000 |

16 more runs of series 1 never started, since a lane's second port belongs to its driver. Only `SCHED_BATCH` [was kept](normal-priority.md#no-preemption-at-a-wake-up).

## What was built

The third row, with version 3 of the fleet file to select it. Its machines are the three that already held the controllers, the lanes and the airframe, so an upgrade moves no data, only keys.

| Found in the simulator | Change | Effect |
|---|---|---|
| A sensor with three values cost 9% of the frames without the ring. | The ring stays with one lane, and for 16 frames after a repair. | 0 of 6,400 |
| With a machine down, a sample that both channels lacked led to votes on one sample and on two, which split the two lanes. | A channel with one sample asks the sensors in its first round. | 6 of 480,000 became 2 of 960,000 |
| A returning machine's sensor is heard before its lane starts, and a second vote split the two lanes. | No second vote on a sample that was not expected. | With the next row, 11 of 192,000 without loss became 0 of 720,000 |
| The vote without a setpoint competed with a peer's vote with it. | It waits for the third round. | |

400 aircraft on 50 four-core machines, 60 s, no LTO, in rotating order. Steal time averaged 13 to 24% of a core, and reached 69 to 115% on each run's worst machine.

| Build | Missed per million | Frames in the safe state | Violations | p50, ms | CPU |
|---|---|---|---|---|---|
| 64b7c1d, before the device became the authority | 552; 1,683; 3,310 | 1; 5; 6 | 0; 0; 0 | 4.4; 5.6; 6.0 | 149; 154; 157 |
| Six machines | 168; 991; 784 | 0; 11; 0 | 0; 0; 0 | 4.6; 4.9; 5.8 | 151; 151; 156 |
| Three machines | 238; 556; 2,621 | 8; 5; 60 | 0; 0; 1, not read | 3.7; 4.2; 4.5 | 131; 138; 140 |

So it takes a tenth less CPU and a fifth less latency, and **shows no gain in missed frames**. Our guess is that two slow machines of three stop an aircraft, where six offer more ways around them.

## Why it was withdrawn

All 27 fleets of the promise check held on it. But it failed 12 of 112,400 seeds, where its parent had failed none of 107,280:

| Seeds | Violation | Cause |
|---|---|---|
| 15153, 31513, 66671, 709781 | no rejoin in 50 frames | In the two that were read, a sensor omits its sample to one channel. The lane beside it announces the lock before its first round, so it never asks and never votes. The ring had hidden that. |
| 10629, 42455, 78831, 81641, 97819 | 8 to 11 frames after the first binding | Runs of missed frames with a lane and another process down. Probably the channel without a lane hears too little; not confirmed. |
| 18452, 99241 | a gap | [The gateway's burst](muting.md#the-gateways-burst-after-a-slow-sync), which has nothing to do with the placement. |
| 43677 | `unknown` for 86 ms after a cancellation, on a link of 1.1 to 1.4 s | Not found. That flight has one host, so the placement is not the cause. |

Next we would keep the ring and the lanes' announcements as they are, and measure the placement with fewer wake-ups. Its test of the upgrade has not yet passed: it counted the wrong event, and the correction was not run.

## The second attempt

It is now the key `placement = "three_machines"`, with the protocol unchanged: the ring and the lanes' announcements stay. The discrete actuators are on the next three hosts, apart from the controllers.

`scenarios/busy-machines.toml` for 40 s in the simulator, with actuation at acceptance. Missed frames per million, and frames in the safe state, for seeds 21, 22 and 23:

| Conditions | Six machines | Three machines |
|---|---|---|
| No moves | 3,396; 1,703; 3,531, and 0; 0; 2 | 1,953; 1,714; 2,286, and 0; 0; 0 |
| Automatic moves | 1,208; 693; 1,766, and 0; 0; 1 | 688; 714; 1,385, and 0; 1; 1 |
| Also four machines a minute killed for 8 s each, with overlaps | 21,161; 4,401; 7,604, and 2,642; 17; 61 | 9,448; 3,583; 3,740, and 1,104; 30; 19 |

Four of these runs showed [a fault of the checker](automatic-moves.md#what-went-wrong) with moved lanes, which does not affect the counts.

[On separate machines](automatic-moves.md#on-separate-machines) it was no better than six within the noise, took no less CPU, and no machine was lost there. So six machines stay the default.

[On busier machines](../measurements/fleet-on-separate-machines.md#the-rehearsal) it missed half as many frames at 16 aircraft a machine, where both placements collapse. Beside a fleet on six machines, and with one machine lost at a time, it missed 2.3 times
as many and had 2.5 times as many frames in the safe state. It does not win overall.

The key `placement` first changed the digest of every stored layout, and with it an upgraded fleet's generation. The test of b92710e's key file found that. The default is now left out of the digest.
The first attempt left it out of every serialization, and no host started: postcard can't read a struct with a missing field.
