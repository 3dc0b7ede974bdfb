# Fewer datagrams when the input is late

**Problem.** With 16 aircraft on each four-core machine, a frame took 33 to 49 packets where a healthy one takes 25. A machine's tunnel carries about 30 for each, so the fleet collapsed and stayed so.
The first attempts were late and not lost. A packet costs about 85 µs there, and a wake-up 45.

**The limit** is the first attempt's 19 packets, and about 3 of heartbeats, clocks and periodic statuses. The simulator showed where the rest came from: a stalled lane's request opened every path for 16 frames,
in three places, and a lane behind a queue announced a miss and a lock for each frame that the other two had chosen.

## Each change

**The figures below predate [bug 1480](../bugs/1480-intermittent-sensor-fault-exhausts-the-requests.md).** Its fix restored the whole budget of requests, and two symptoms within 4 frames now open the paths. That costs about a third of the gain.

Packets between machines for an aircraft-frame, in the simulator at 1% loss, without the devices'. *Busy* is `busy_four_cores`. For *one slow host*, a patched simulator added 15 to 45 ms to one of six hosts' hops.

| Change | Compared in | Before | After |
|---|---|---|---|
| Extra paths open only after symptoms in two frames in a row | busy | 28.7 | 27.7 |
| A channel's first request goes to the next channel only | busy | 28.7 | 28.1 |
| A congested process asks nothing; the third lane informs only the peer that needs it; a missed frame is one symptom. Measured only together | one slow host | 28.0 | 24.1 |
| A lagging lane announces nothing | one slow host | 24.1 | 22.7 |
| A quarter of the budget of requests, with paths that stay open for 48 frames. A third was tried further, and undone | hops of 1 to 8 ms | 32.0 | 27.4 |
| All, with [the triggers](triggers.md) | quiet; busy | 22.8; 28.7 | 22.3; 26.8 |

With 17 aircraft for each busy machine, 24 seeds missed 43,072 of 144,000 frames before and 22,786 after. A seed either collapses or doesn't, so similar builds gave 11,000 to 24,000. With 8 aircraft the missed frames are unchanged.

On 24 four-core machines, development builds, one run of 12 s for each figure. These builds lacked the last fix below.

| Aircraft a machine | Build | Missed per million | Packets for a frame on the one machine that was sampled |
|---|---|---|---|
| 12 | 8fe79262 | 49,194 | 35.1 |
| | all changes | 8,333 | 25.0 |
| 16 | 8fe79262 | 198,776 | 49.4 |
| | the triggers and the first two changes | 102,461; 175,078; 81,046 | 24.2; 30.3; 46.2 |
| 16, on slower machines | 8fe79262 | 675,846 | 41.9 |
| | all changes | 531,810; 345,794; 674,746 | 31.1; 31.1; 33.9 |

Two of those last runs had 5 and 4 violations of P3 by late commands (bug 106), and the run of 8fe79262 had none. With the overruns that a recorded stall excuses, the three had 26, 12 and 31 late commands, against 24.

## What stands in the way

**16 aircraft a machine still collapse**, also without loss, where the bare pattern misses 282 per million. A missed frame still costs about 18 statuses: each lane tells each channel of the miss, and then of the next record.
Those were 6 to 7.5 packets a frame in the collapse, with 13 slices in the lanes. Without them the channels build on a record that was not chosen, and miss the next frame too.

## What failed

| Attempt | Result |
|---|---|
| Only requests in two frames in a row show a lasting fault | After an outage the bucket admits only single requests, so a lasting fault was never masked again: 9 frames in 10 were missed. 823 seeds passed with that. A missed frame is now a symptom too, and a scripted test has the case. |
| A third of the budget of requests, and paths that open only after two frames in a row | One sensor with an intermittent fault cost up to 6% of the frames (bug 1480). |
| Late means longer than a typical round trip | That estimate grows with the queue, and so hides it. The shortest round trip since the boot doesn't. |
| A congested lane announces nothing either | With two slow hosts it saved 2 packets, and missed 6,239 frames in place of 5,495. Announcements stop only above 10 ms. |
| A congested channel sends no status request | By reading: a channel whose clock is ahead seems congested, and no peer would tell it. Such a request now costs 8 times the budget. |
| A channel's rounds up to twice as late while its bucket is full | No gain beyond the noise. |
| No vote after 14 ms while congested | Up to 0.5 packets less, and more missed frames in two of three cases with any. |
| The third lane leaves isolated misses and the next record to the others, a third of the status requests, and no timer for a round that can't ask | 3.6 statuses became 3.1 in a simulated collapse, and the packets didn't fall. |
| A lane's first round at 14 ms while its bucket is full | 0.8 packets less in a collapse. Not kept, since a repair then can't finish. |
