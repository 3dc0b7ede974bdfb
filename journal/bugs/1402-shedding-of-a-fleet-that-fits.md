# Bug 1402: shedding cost frames in a fleet that fits

**Found by** the [table of one machine](../measurements/where-the-time-goes-on-one-machine.md), before the release of [shedding on one host](../decisions/core-shedding.md).

**How it showed.** 1,000 aircraft on 32 cores missed 23 to 29% of their frames on one machine and 5.8% on a faster one. Without shedding they missed under 1%.

An independent test saw the same on one core that was 65% busy (bug 1492): four of five starts of 30 aircraft suspended five. One repeat with the fix suspended none.

**Causes.** One core in eight got no aircraft, which overloaded the others while it was half idle. And 160 ms of saturation suspended a sixth of a core's aircraft as soon as the demand was over 60%. A suspension costs at least half a second of their frames.

**Fix.** Only a fleet beyond the earlier limit leaves cores to the services, and a core with a demand under 92% waits 0.8 s. The cost: a sudden, lasting overload delays commands for that long.

**Tests.** `only_a_fleet_beyond_the_fixed_limit_leaves_cores_to_the_services`, and `short_saturation_suspends_only_on_a_core_whose_frames_exceed_it`, whose case of a demand of 0.8 now expects no suspension.
