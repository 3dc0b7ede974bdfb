# Bug 800: a clock stays wrong within the width of its readings (open)

**Found by** [flights on starved hosts](../decisions/clock-errors.md#a-starved-host-took-its-queue-for-a-slow-path), where clocks stayed 7 to 12 ms off.

**Cause.** Every round trip since the process's start has taken longer than the error.

**Why no rule corrects it.** Take a process whose clock is 10 ms behind, with delays of 12 ms inwards and 0 outwards, and one whose clock is right, with 2 ms inwards and 10 outwards.
Every timestamp that either of them or a peer reads is the same in both runs. Any rule moves both clocks alike, so one ends at least 5 ms wrong, which is over P4's 4 ms.
A process can only refuse to act, or err to its safe side. The latter was tried for [bug 761](761-sample-precedes-its-frame-at-a-starved-lane.md), and costs frames inside the fault model.

**Test.** `p4_channel_on_a_starved_host_has_the_time_of_the_other_computers`, an expected failure: 7.1 ms.
