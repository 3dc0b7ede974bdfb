# One wake-up for each stage

**Problem.** On separate machines an aircraft-frame took 27 time slices on a quiet day and 35 on a busy one. A stage's inputs arrive one by one, and each woke it.

**The limit** is 11: one for each sensor, channel, controller and lane. A receiver that waits for two remote senders without a timer needs 1.5, and one that needs two of three 1.33.
With two for the third lane and 1.5 for heartbeats and clocks, this design's floor is 15.7.

## Each change

The simulator with `shared_four_cores`, 12 aircraft, 1% loss and the reference faults, three seeds of 20 s. It is deterministic, so no run was repeated. Each row is one change by itself.

| Change | Wake-ups | Frame p50, ms | Missed of 480,000 with `busy_four_cores` |
|---|---|---|---|
| 8fe79262 | 26.5 | 3.07 | 682 |
| One sensor wakes a channel | 21.8 | 3.11 | 698 |
| One channel wakes a controller | 23.5 | 3.34 | 671 |
| The two lanes beside the controllers read each other's acceptance with the next delivery | 25.1 | 3.12 | 667 |
| All, with [the rules for congestion](congestion.md) | 16.7 | 3.38 | 1,099 of another 600,000, against 1,098 |

Those counts of missed frames have a noise of about 5%. On busy machines the wake-ups fall only from 26.2 to 20.3, since a stalled trigger brings the old pattern back for a frame.
With one machine down, neither build missed any of 120,000 frames, and the p99 rose from 8.5 to 9.8 ms.

On 22 four-core machines with 8 aircraft each, development builds took 17.9 and 18.3 slices, where a release build of 8fe79262 had taken 27 on others.
The target of 17 is missed: the sensors take 3.6, the channels 5.7, the controllers 3.3 and the lanes 5.5. Those 3.6 are 0.5 more than the sensors' wake-ups, and the lanes' 0.5 more than in the simulator. Our guess is preemption.

## What it costs

- A controller delivers at the later of the second vote and its trigger's: 0.3 ms at the median.
- A lane that has lost its peer's acceptance notices that only with the next delivery. It keeps that delivery, and accepts it two hops late, while the other two lanes move the surface.
- A controller notices a dead lane one frame later.
- During an upgrade, a controller of an earlier release wakes only for its trigger. By reasoning, about 8% of the frames then need a repair. A lane of an earlier release loses its peer's acceptance, and asks for it.

## Wrong guess: the queue is harmless

A channel refuses a sample that is over 2 ms early, by its send time against the time of reading. An early sample that waits in the background socket is read in its frame, and looks timely.
300 seeds passed with that hole; reading the checker showed it. The same held for votes and acceptances. So with three lanes that socket has the kernel's timestamps, and the lead is taken at the arrival.

Linux gives them only on the wall clock, so a step could hide the lead. [Bug 1411](../bugs/1411-queue-time-from-the-wall-clock.md) took them out of the check, for 3 more wake-ups than the figures above.

## Not built

| Option | Why not |
|---|---|
| Each stage sleeps until its input is usually complete | About 1.25 wake-ups, by reasoning, but every stage adds latency, and the estimate needs state. |
| A socket for odd frames and one for even ones | It stops only the wake-up after the work, and needs a third port. |
| One trigger for the third lane | It would save one wake-up. Nobody would then notice a silent lane before the next frame. |
| A controller's timer at 1.5 hop delays | Built. It missed 733 frames where two hop delays missed 671. |
| Triggers with one lane | Its inputs arrive together: 8 of its 9.1 wake-ups are one for each process. Nothing changed there, except that a channel without sensors wakes in every 16th frame. |
