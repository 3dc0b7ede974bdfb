# The surface on a starved machine

**Problem.** With a third of the CPU time withheld, safe outputs began after 160 to 165 ms where 120 are due, and most missed frames were in the safe state
([series 3](../measurements/redesign-timing.md#one-machine)). The runs below are the reference scenario for 20 s on four cores of a busy machine, with a `SCHED_FIFO` loop on each core in place of the steal time.

## The late safe output was the product's fault

With 110 aircraft at normal priority, and 30% of each core taken in bursts of 10 ms, 16 safe outputs began late. The ten that we read were on aircraft 64 and above, which a tick serves last.
The process had one running clock, which counts at most 20 ms between two ticks. A stall inside a tick comes after one aircraft's poll and before another's, so a later aircraft
could see 40 ms between its polls: 125 + 40 = 165.

| Option | Verdict |
|---|---|
| Allow 165 ms | Rejected: it would excuse a slow timer too. |
| Stamp every event with the tick's start | Rejected: the record would show the safe output before it began. |
| A running clock for each aircraft, read just before its poll (chosen) | The bound is 145 ms, and each stall is recorded before the events that it delayed. No late safe output with 85 or 75 aircraft. |

## The missing safe state was the checker's

The run with 85 aircraft had 33 reports of missed frames "without entering the safe state", all at the end of the record. The device process had exited, and the checker assumed that it ran until
2 s before the recorder's last drain. It now records `stopped`, and the checker judges up to that event. Without one, it assumes what it did before.

## Five more frames for each stall

The guess was that leaving the safe state waits for a slow report. It waited for the timeout: after a stall of the whole machine the lanes' record is too old to have a child, and the surface's timer,
which leaves stalls out, still had five frames to run. It leaves them out because outputs may be on their way. When a majority of the lanes asks for a new epoch, none are, so the surface now times out at once if
its host's clock agrees. One lane's word would let a lane that is cut off stop the aircraft after a stall of the surface.

12 aircraft, with all four cores stopped for 200 ms in each second, alternately:

| Build | Missed of 12,000 | Of those, in no stall or fault | In the safe state | Longest run |
|---|---|---|---|---|
| 13d1683 | 3,614; 3,549; 3,502 | 1,167; 1,129; 1,093 | 2,414; 2,324; 2,302 | 16 |
| With the early timeout | 2,174; 2,197; 2,293 | 0; 0; 0 | 1,034; 1,038; 1,093 | 10 |

## Late commands are still open

No run on one host had one. With 36 aircraft on three hosts that shared the four cores, at normal priority and with no loop, 1 of 146 commands executed 17 frames after its first binding. It was a setpoint. Sensors
sampled up to 15 ms after their timers, a controller sent 11 ms after its votes, five records in a row were late at the lane, and the probe recorded no stall. It runs at real-time priority, so it doesn't wait for a core as they do.

A probe at the fleet's priority would record those waits. It was not built: any stall of 2 ms excuses the clause, so a fleet that saturates its own cores would pass, and its misses would count as the host's.
