# Bug 1451: one command to every aircraft kept a slow airframe host overloaded

**Found by** the flight of [4,000 aircraft on 300 machines](../measurements/where-the-time-goes.md#the-hard-case), once.

**How it showed.** 276 commands were reported `lost`, and none executed twice. Most were cargo releases of aircraft that share one airframe host, which had 267 airframes. Its physical host withheld 2.2 of its 4 cores.
The fleet missed about 2,500 frames a second before the command, and about 11,000 from then to the end, 15 s later.

It reproduces with 8 or 24 aircraft if the airframe host's link has twice the capacity of their steady traffic. One release for each aircraft then keeps the link full.

**Cause.** The first guess, the actuators' repeated requests, was a small part. Five things added traffic because of the queue that they fed:

| Traffic | Rule now |
|---|---|
| Each airframe repeated its checkpoint to each replica after 5, 10, 20 ms and so on, up to 100 ms. | Until the peer echoes the send time, one repetition on the connection is the probe for all. On a congested path a repetition waits two round trips. |
| An effect that missed its deadline at the barrier was replicated, withdrawn and replicated again, at each binding. | An actuation is late at once if the congested round trip to every replica exceeds its remaining time. |
| Each output was sent three times, since its acknowledgement was late. | It is sent once on a congested path. |
| A lane with an overdue report asked in each frame, and each answer went to every lane. | On a congested path, a report without news is sent in every ninth frame. |
| An actuator repeated its request after 5 to 80 ms. | After two long round trips, its driver repeats it only after twice their length. |

A path is *congested* if a datagram from the peer doesn't echo one that was sent 40 ms earlier. A silent peer is no evidence, so after a partition the repetitions are as prompt as before.

Releases of 24 aircraft that executed within 8 s, in one run each. The link's capacity is a multiple of the steady traffic:

| Build | 2 times | 1.7 times | 1.4 times |
|---|---|---|---|
| With the bug | 2 | | 0 |
| Only the waits on a congested path | 2 | | 0 |
| Also the probe and the late actuation | all, in 1.8 s | | 0 |
| Also the reports, and the replicas' reads | | all, in 3.2 s | 10 |

With 8 aircraft, none executed before at 2 times, and now all do in 1.1 s, and at 1.4 times in 4.5 s. At 1.4 times the link is full before the command, since a queue of 10 to 40 ms still repeats the outputs.
The flight on 300 machines was not repeated, and there the limit was CPU time for packets.

**Test.** [test_congested_airframe_host](../../system-tests/devices/test_congested_airframe_host.py), `nothing_is_repeated_while_the_echo_shows_a_queue` and `one_repetition_probes_for_all_items_that_the_peer_has_not_echoed`.

**Cost.** A path to the airframe whose round trip is always over 40 ms counts as congested, so a lost output is not repeated there.
