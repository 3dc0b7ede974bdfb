# Shedding on one host, core by core

## Problem

On one host, frames run at real-time priority. Where they fill a core, a command waits in three queues: the gateway's threads, the kernel's block worker, and its own aircraft's priority.
The start accepted 40 aircraft for each core whatever they cost, and [shedding](shedding.md) never applied to one host.

**Roofline.** The *capacity* is the number of aircraft whose CPU time, with that of all services, equals the cores. Services take 12 to 20% of that, and do so for suspended aircraft too.
With a suspended aircraft at 6% of a flying one, full cores could fly 65% of the aircraft at a demand of 1.4, and cores that are 86% busy 52%. So the target of half leaves no room for a machine whose speed varies.

## Design

The [promoter](deadline-order.md) already runs on each core above its frames, so it decides and sends SIGSTOP. The supervisor's main thread can't run on a saturated host; it records and resumes.

| Question | Choice | Rejected |
|---|---|---|
| What is stopped? | Sensors and lanes. A discrete command needs neither, so a fuel cut executes, and the checker still demands that. | The whole frame path: no fuel cut. Swapping a commanded aircraft in: each command would put another one in the safe state. `SCHED_IDLE`: the record can't say when it ran. |
| What shows saturation? | A thread at priority 1 has not run for 8 cycles, and the aircraft's own CPU time is over 60%. | Idle time includes other programs, and missed frames include dead peers. |
| How many fit? | The median CPU time of the aircraft that flew, of the suspended ones, and the services' share. | The sum: one spinning or starting process would count. |
| Which ones? | A fixed order that keeps the others' phases evenly spread. | The last ones: all cores would be busy for the same 14 ms, in which no service runs. This was not measured. |

One core's 24 aircraft, in µs for an aircraft-frame without the services, in a dev build:

| Stopped | Channels | Lane | All onboard |
|---|---|---|---|
| nothing | 133 | 34 | 309 |
| sensors | 60 | 129, for its repairs | 208 |
| sensors and lanes | 59 | 0 | 74 |
| the same, and channels without samples wake in every 16th frame | | 0 | 20 to 30, at 49 aircraft a core |

The price of stopping the lane is that a setpoint can't be invalidated, so it is `unknown` until the aircraft resumes, and the aircraft shows as unreachable.

## What failed

- **The first build hung two cores for 18 minutes.** The supervisor published its children's pids only after the last had started, and the first aircraft saturated the cores before that. Each pid is now published at its start.
- **An aircraft that had never flown** was suspended, since one lane of three had applied outputs alone. A majority of the lanes now counts.
- **A start of eight aircraft suspended two,** in two of ten runs on a loaded machine. Either the probe had not yet taken its priority, or the cold start did saturate the core.
  The start now waits for the probe, and a core whose frames are not known to be costly waits 0.8 s.
- **The device process spun** on a channel ([bug 1400](../bugs/1400-device-process-spins-on-a-channel.md)). The probe therefore uses no channel.
- **Headroom in gaps is not enough for a large gateway.** On 32 cores, with 1,681 aircraft and 350 commands a second, the cores were 83% busy, and yet commands took 2.3 s in the median, a third did not execute, and 376 had no outcome (P2).
  The physical host withheld 250 core-seconds from that run. On 8 cores the median was 94 ms and the p99 323 ms, without a violation. A thread of normal priority gets only one core's gaps, so a dense host now leaves one core in eight without aircraft.

## Results

`benchmarks/measure_overload.py one-host BINARY --duration-s 10` in a dev build, on two cores of a machine with a load average of 160 to 300, with the data in memory. There a frame's cost varied by 30% within seconds.
The capacity comes from a flight at 24 aircraft a core, where a frame costs more, so the real demand is lower: see the busy share. The rows marked * have the channels' longer timer, and earlier thresholds.

| Demand | Aircraft | Busy | Missed | Aircraft under 1% | Commands to aircraft that were never suspended | Their p99, ms |
|---|---|---|---|---|---|---|
| 0.9 | 79; 81 | 77; 75% | 1.9; 0.36% | 82; 90% | all 221; all 210 | 47; 90 |
| 1.4 | 123; 126 | 91; 91% | 51; 39% | 42; 55% | all 132; all 130 | 333; 329 |
| 0.9*, with a fuel cut for all | 77 | 75% | 1.5% | 82% | all 208 | 124 |
| 1.4*, with a fuel cut for all | 120 | 90% | 36% | 30% | all 89 | 1,903 |
| 0.9* of a given capacity, with ten times the scenario's commands | 90 | 90% | 18% | 49% | all 101 | 221 |

No run had a violation, and every discrete command to a suspended aircraft that no setpoint held up executed. The fuel cuts for all took 0.57 s at 0.9, and 1.9 s at 1.4.
The earlier code was not run beside these: it refuses over 43 aircraft a core, and stalls the whole machine below that. Its figures are in [the bug's entry](../bugs/1010-saturated-cores-stop-commands.md). The gain of the cores without aircraft has not been measured by itself.

Bugs [1402](../bugs/1402-shedding-of-a-fleet-that-fits.md), [1490](../bugs/1490-retirement-swaps-the-suspended-aircraft.md), [1491](../bugs/1491-spinning-process-suspends-its-neighbors.md) and [1493](../bugs/1493-real-time-program-causes-shedding.md) have changed the thresholds and the cores without aircraft since.
The [second part of bug 1010](../bugs/1010-saturated-cores-stop-commands.md#more-aircraft-were-suspended-than-needed-narrowed) has changed the steps and the resumption.

## What stands in the way

- **Full cores and varying speed.** At a real demand of 0.9, a slowdown of 8% for a second is an overload. The core then keeps only what fits in 86%, so 18% of the frames were lost in the last row.
- **The p99 at 1.4.** The journal's and the API's threads have normal priority, and share a tenth of a core with the recorder and with other programs. They can't get the driver's priority while they use channels on which a receiver spins.
- **A command for every aircraft** takes about 3 ms of CPU time each, from 25% of headroom. It saturates the cores, which suspend more aircraft for about a second.
- **Bugs 664 and 1008** are unchanged: this is shedding, and a suspension does not end a hung law.
