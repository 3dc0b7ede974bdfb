# Moving processes off slow and dead hosts

## Problem

Frames are lost to stalled machines, and a slow machine stays slow for tens of seconds. The bare message pattern missed 3.9 times fewer frames without the slowest quarter of its machines.

## Measuring lateness

| Option | Result |
|---|---|
| The age of the frame's datagrams at their receiver | Not built. A stalled sender stamps its datagram late too, a slow receiver accuses its senders, and channels can lie. |
| Each process's own timer lateness | Not built. It misses a slow network. |
| With each heartbeat, a lane probes one other actuator | Chosen (`protocol/src/lateness.rs`). Only processes that can't lie take part. It costs 15 datagrams a second for each aircraft, and still measures a host that has only discrete actuators left. It measures nothing with one lane. |

## Gain in the simulator

`scenarios/busy-machines.toml` for 40 s, with actuation at acceptance and lanes that move. Missed frames per million of 192,000, for seeds 21, 22 and 23. The first seconds, before any move, are included.

| Policy | Missed | Frames in the safe state | Moved processes |
|---|---|---|---|
| No moves | 3,396; 1,703; 3,531 | 0; 0; 2 | |
| Slow above 1.5 times the median plus 0.3 ms, a quarter of the hosts, load up to 1.3 | 1,208; 693; 1,766 | 0; 0; 1 | 272; 293; 313 |
| The same, load up to 1.6 | 1,062; not run; 1,469 | 0; 0 | 360; 388 |
| Slow above 1.2 times plus 0.1 ms, a third of the hosts, load up to 1.6 | 750; not run; 1,599 | 0; 0 | 418; 519 |
| The second row, after two stalls instead of four, with twice the concurrent moves | 1,177; not run; 1,833 | 0; 0 | 339; 312 |

A load bound of 1.3 can't empty a quarter of the hosts, which needs 1.33. Deciding sooner gained nothing: lanes moved to a host and left it 0.4 s later.
Constants between the third and the fourth row, with a target's lateness counting beside its load, then [failed on separate machines](#on-separate-machines). Before lanes could move, one run of other seeds went from 3,208 to 1,747.

## What went wrong

| Symptom | Cause | Fix |
|---|---|---|
| A rotation cost a frame on a bus without loss. | A sensor and a channel of one host both reached only some peers, so the three channels had three sets of samples. A move's fence does the same. | The old host stops its processes before the peers drop their keys. |
| Under `gerrow run`, one unit moved back and forth every 3 s. | The runner has the first port of the first free port row. | A scenario skips that row. |
| 10 of 5,000 seeds: a moved lane's frames were "neither applied nor marked missed". | The checker judges a start one second late, and read the lane's host then. A start within a second before a move hid the move. The first guess, two moves in a second, explained only the tuning runs. | The lane's own state follows `moved` events, in the order of judgment. |
| With 4 aircraft on 7 hosts, a slow host kept a lane (bug 673). | The hosts begin with 5 to 11 processes, and the aircraft's only target was above 1.1 times their mean of 8. | A target may always exceed the mean by four processes, which changes nothing from a mean of 40 on. |

## The record

A host's gap belongs to the processes that are on it at the time, so the reader expands gaps by the `moved` events. Inferring the host from a process's own events was rejected: it fails when the new host's record is lost.
Supervisors repeat the events each minute, since old segments expire. Once a successor has started, the checker ignores what the old process records, but for `executed`.

The simulator never runs a slot's old and new process together; `test_automatic_moves.py` does, behind a partition.

## The question for separate machines

The simulator's busy profile is fitted, and on one machine all hosts share their stalls. Only separate machines show how many fewer frames this build misses than b92710e, whether the lateness finds really slow machines,
and whether three machines beat six. So `benchmarks/compare_hosts.py` flies them in alternating turns on 24 four-core onboard machines, with 8 and with 16 aircraft for each.

## On separate machines

24 onboard, 3 gateway and 5 airframe machines, each a shared virtual machine of four cores whose traffic passes through tunnels, with an MTU of 1500. Both builds had the dev profile. 192 aircraft flew the reference scenario.

**The constants from the simulator were harmful.** In one pair of 40 s, b92710e missed 1,448 frames per million, and this build **33,232**, with 1,252 frames in the safe state, a violation of P3 and 1,542 moved processes.
It had emptied 7 of the 24 hosts within seconds. The others ran at up to 255% of a core instead of 150%, were late for that reason, and were found slow in turn. The simulator's hosts suffer far less from load.

So a host is now slow above twice the median plus 0.6 ms, only one in eight at a time, and a target takes one move at a time up to 1.1 times the mean load. Its lateness no longer counts. Then came three rounds in
rotating order, of 20 s each and with `ttl_ms = 3000` to shorten the turns. No run had a violation.

| Build | Missed per million of 192,000 | Frames in the safe state | Frame p99, ms | CPU for an aircraft-frame, µs | Moved processes |
|---|---|---|---|---|---|
| b92710e | 1,255; 1,656; 229 | 48; 0; 0 | 14.4; 13.1; 10.8 | 1,848; 1,743; 1,663 | |
| Actuation at acceptance, no moves | 229; 57; 271 | 2; 0; 0 | 11.2; 9.4; 9.4 | 1,895; 1,823; 1,846 | |
| With moves | 0; 708; 16 | 0; 0; 0 | 8.1; 11.7; 8.8 | 1,690; 1,877; 1,786 | 176; 267; 236 |
| Three machines, no moves | 78; 208; 812 | 0; 2; 4 | 8.7; 10.0; 11.2 | 1,815; 1,964; 1,994 | |
| Three machines, with moves | 10; 479; 10 | 0; 0; 0 | 8.6; 9.4; 7.1 | 1,747; 1,855; 1,724 | 279; 287; 165 |

Over the three rounds the default missed 4.3 times fewer frames than b92710e, against a target of ten. The turns' noise is larger than the gain of the moves: they won two rounds of three against no moves, and lost in the sum.
The runs with moves used a slightly earlier build with these constants. 16 aircraft for each machine were not run.

## Exact rules and limits

- **`slow`.** Its lateness exceeds twice the median host's by 0.6 ms, and at least two aircraft saw four separate stalls in 5 s, or in its last eight probe times ([bug 900](../bugs/900-slow-host-is-never-found.md)). At most one host in eight is slow at once. — Sensors, channels, controllers and lanes
- **`dead`.** For 3 s the gateway has shown all its processes as silent, though it hears their aircraft. That is about 6 s after a crash. A host that this leader has never heard gets 30 s. — The same, the discrete actuators, and the devices' replicas
- The target is the least loaded `normal` host that has no sensor, computer or lane of that aircraft, and is at most half as late as a slow source. A host takes nothing from a slow one once it has 1.1 times the mean number of processes, and nothing from a dead one above 1.3 times. So a slow host may keep some of its processes.

## Dense fleets

At 16 aircraft for each four-core machine **the moves made the fleet six to thirteen times worse than b92710e**: 98,174 and 135,006 missed per million against 16,843 and 10,330, and 16,244 and 11,389 without moves or shedding
([all runs](../measurements/fleet-on-separate-machines.md#16-aircraft-for-each-machine)). They emptied about three hosts, and a tenth more load overloaded the others. Some then shed, which made it worse still.

| Option | Result |
|---|---|
| No moves while the median host is late | Rejected. It was 0.6 ms just before a collapse, and 0.2 to 0.8 ms in a run without moves. |
| A limit on each target's CPU time | Not built: hosts don't report it. It is the right signal, since it follows the hardware. |
| No moves off slow hosts above a mean of 160 processes | Chosen. It lies between the two measured densities, 112 and 224, and was not tuned. Larger machines lose the moves too. Each gateway at first [counted only its own aircraft](../bugs/763-moves-of-several-gateways-overload-a-dense-fleet.md). |

With three machines for each aircraft, the moves had not collapsed the fleet at this density. The limit applies there too, and its effect was not measured.
