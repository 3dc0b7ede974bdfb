# An equivocating sensor, or a lane that can't send to its peers, cost frames

**Found by** the simulator.

**The lane.** Alone it costs nothing: 0 of 1,000 frames for each lane, and 0 of 3,000 with 1% loss. But if its controller is the only one, that delivers to no other lane, so every frame needed a repair. The repairs filled the
lanes' leaky bucket, and only the missed frame that followed opened the other paths. A controller now also delivers to all lanes for 16 frames after two frames in a row with a repair.

| With the other controller dead, for lanes 0 and 1 | Before | After |
|---|---|---|
| Missed of 1,000 frames | 43, 43 | 0, 0 |
| Missed of 3,000 with 1% loss | 138, 136 | 4, 5 |

A lock that one lane alone knows still costs 2 frames. That takes a lane that can't send and a second lane that is cut off in the same frame. The expected failure
`p4_lock_that_only_one_lane_knows_costs_no_frame` has those two faults, and misses 1 frame.

In that frame the third lane hears no other lane. It can't tell this run from one in which the other two have chosen a different record, so it must not apply its own, and one lane can't move the surface. No rule of the lanes alone saves
that frame. The computers could relay acceptances under the lanes' own MACs. That was not built: it is a new path in every frame's agreement, for two faulty lanes of three, where liveness is promised for one.

**The sensor.** The 48 of 80,000 frames were measured before [a later change](../decisions/disputed-samples.md#with-one-channel-down). With six simulated hosts and 1% loss, it now costs 0 of 320,000 frames at the default
hop. With 0.7 to 2.2 ms a hop it costs 8, against 0 without the fault; fewer repairs fit a frame there, and the promise ends at a round trip of 1 ms. Nothing was changed for it.

**Test.** `lane_that_cannot_send_to_its_peers_costs_no_frame_beside_the_only_controller`.

**Cost.** Two more datagrams from each controller in each of those 16 frames. It was not measured on separate machines, where an overloaded aircraft has such repairs.

## Pausing and restarting each host in turn

A model saw seven aircraft miss 1 to 5 frames in each of six such runs on real processes. The simulator doesn't reproduce it: seven aircraft on seven onboard hosts, each paused for 30 ms to 2 s and later killed for 1.5 s, missed 0 of
157,500 frames with hops of 0.1 to 0.3 ms, and 0 with 0.7 to 2.2 ms. It has no model of the CPU time that a host's starting processes take from the hosts that share its machine, which is the likely cause and was not shown.

## Fixed

With [actuation at acceptance](../decisions/actuation-at-acceptance.md), a record that only one lane knows to be chosen has already moved the surface, and its test passes.
