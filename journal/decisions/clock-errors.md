# Clock errors that no round showed

**Problem.** Ten drawn seeds failed by clocks or timers: 9833, 46555, 88616 and 96225 ([first reading](../measurements/remaining-seeds.md)), and 11554, 13786,
18104, 202680, 203025 and 204129. Any change moves a seed off its fault, so each became a scenario with only the relevant faults, at high rates.
Five of them are in `crates/testbed/tests/clock_faults`. These are failing seeds of 30 s each, before at 429b9b4 and after all changes:

| Scenario | Seeds that it explains | Before | After |
|---|---|---|---|
| `sensor-behind` | 96225, 202680 | 40 of 100 | 0 of 200 |
| `sensor-ahead` | | 16 of 200 | 0 of 200 |
| `computers-down` | 13786, 88616 | 27 of 100 | 0 of 200 |
| `partitioned-hosts` | 46555 | 4 of 200 | 0 of 200 |
| `hidden-pause` | 204129 | 53 of 100 | 0 of 200 |
| Channel 2 and the lanes are cut from the controllers; 700 ms of jitter on the ground link | 203025 | 58 of 100 | 0 of 200 |

11554 and 18104 had the message of 202680, and were not read. No scenario reproduced 9833 (0 of 400), so it has a scripted test.

## A sensor stayed left out

With 3.65 ms a hop a reading is 7.3 ms wide, and a sensor 3.2 ms behind was inside every interval. Its sample came at 6.9 ms, and even every
16th frame voted at its second round, by 6 ms at the latest. So P1 depended on `Tuning`. Now that frame waits until mid-frame, for a sensor that the parent
left out and whose samples do come by then. A healthy aircraft never waits, and nobody waits for a sensor that is always later. This alone gave 0 of 200.

A sample more than 2 ms early was dropped, but on a slow path only one that was 2.7 ms early gave a hint, so such a sensor also stayed left out.
The threshold of a hint is now never above that of a drop.

## A sample preceded its frame

The errors of sensor, channel and lane add up, and each check allowed a whole round trip. `computers-down`, with each change added to those above it:

| Change | Failing seeds |
|---|---|
| None | 27 of 100 |
| A sender may lead by half a round trip, and a relayed sample gets the check of a direct one | 42 of 200 |
| A reading loses the delay that every round trip has had, less 1 ms a hop | 34 of 200 |
| The checks use that narrower width, and a sensor is suspect if a hint comes while its round keeps failing | 9 of 400 |
| With under three computers, the time follows the actuators and not the sensors | 1 of 500 |
| A channel takes no sample before its own clock is set | 0 of 700 |

`partitioned-hosts` was measured only with the first five together: 0 of 400. The subtraction is
Cristian's bound, with the shortest round trip since the boot. It is zero if that was ever under 2 ms, so a pause or a queue moves no clock, as before. It assumes that a
constant delay is symmetric to 1 ms; if not, the clock still ends inside the interval.

| Rejected, by reasoning | Why |
|---|---|
| Always move to the intervals' midpoint | A reply that waits in an overloaded machine's queue would move its clock. |
| Add the path's delay to each datagram's lead too | A sender on the same machine has no such delay, and would be refused. |
| Any round that keeps failing makes the clock suspect | With a channel down and the controllers cut from the sensors, all sensors would stop, although the aircraft can fly. |
| Hints after small corrections that add up | That shortens a split after a partition, but its first frame is already a violation. |

A wrong guess: 46555 is no drag by one drifting computer. Both computers of one host drifted during the partition, and led the third.

**46555 failed again (bug 665), and the checker was wrong.** The clocks' offsets from the true time, in ms, with host 0 cut off from 17.4 s to 24.98 s:

| Time | What happens | Channel 0, controller 0 | Channel 2 | Channel 1, controller 1, sensor 1 |
|---|---|---|---|---|
| 21.35 s | Host 1 has drifted for 2 s. Its two computers were the majority of the three that hear each other. | 0 | 6.4 | 6.6 |
| 23.35 s | The checker's 100 frames of recovery end. No process has heard the other side yet. | 0 | 6.6 | 6.6 |
| 25.10 s | The partition is over. Channel 2 drifts by -7.9%, and takes the majority and the lanes with it. | 0 | -0.1 | 6.6 |
| 25.15 s | Sensor 1 samples. Channel 2 reads channel 1's exchange 12 ms late, which hides its lead. | 0 | -3 | 6.6 |
| 25.36 s | The last hint is followed. | 0 | 0 | 0 |

At the violation three of the five computers have wrong clocks, each by an injected fault, and the sensor still has the error of its own. The fault model allows one.
No protocol can keep the clause there. A datagram gives only a lower bound of its sender's lead: a sample that is 6.5 ms early and 6.5 ms delayed is the same as a timely one.
Only a round trip gives an upper bound, and the partition allowed none. Every clock had passed its last round with a majority.

| Option | Result |
|---|---|
| A channel refuses a relayed sample of a sensor whose own datagram came from the future | Not built. One lost datagram defeats it, and a lying sensor could then split the last two channels. |
| Hints without a backoff after corrections that add up | Not built. It shortens the split, whose first frame is already a violation. |
| A lane promises the sensors not to move back for one round's interval | Not built. Each jump back would cost up to 8 s of frames, to save 1.5 ms of a sample's age. |
| Any partition beside a wrong clock excuses the clause | Rejected [earlier](seed-fixes.md): it excuses runs inside the fault model. |
| The recovery time after two wrong clocks counts only while the computers are connected | Chosen. |

The new rule concerns only this clause, and only a run in which two computers had wrong clocks at once, which already suspended it. It needs a partition between computers
that began before that recovery ended, and ends 100 frames after the last one. With one wrong clock, a partition excuses nothing. The checker's test has seven such cases that are still violations.
`split-computers` repeats the seed's three faults: 4 of 100 seeds failed before, and 0 of 200 after. So the clocks do agree within the recovery time once they can.

## A starved host took its queue for a slow path

On real machines with up to 65% steal, 16 aircraft each and `three_machines`, 12 samples preceded their frames by 5 to 11 ms, all within 6 s of a cold start. One record was read in full.
A lane was right to 0.2 ms and then moved itself back by 5.5 ms, and its channel by 6.7 ms. That size fits the subtraction above: if every round trip since the boot has taken 10 ms, 4 ms a hop is subtracted.
On a starved host that delay is all in the reply's direction.

A path's delay is constant, and a queue's is not. The subtraction now grows by 0.5 ms in each round whose round trip is within 2 ms of the shortest, and shrinks by 1 ms in any other.
A decaying maximum of the variation was rejected by reasoning: one pause would end the subtraction for a minute. The fix has a unit test, and was not repeated on those machines.

In the other two records some clocks stayed 7 to 12 ms off for many rounds, as their readings were wider than that. No rule can correct what no reading shows (bug 800).

## A discrete actuator that is ahead

A delivery that is over half a frame old by the actuator's clock now asks for a round, even inside the window. A mix of drifts, steps and three paused computers
then showed an older fault in 2 of 600 seeds: the round was in its backoff of 200 ms, a hint couldn't end that, and a fuel cut took 6 frames. That
exception is removed, and the hints' own rate limit bounds the probes: 0 of 600.

## One sensor needed a repair in every frame

The new schedule moved 22932 onto an older fault. With two sensors down a channel voted only in a repair, so the full bucket ended the frames. It now votes on one
sample from the second round if the other two sensors sent nothing in this frame or the last. `one-sensor` went from 21 failing seeds of 40 and 472 missed frames to 0 and 39.

## 203025 was no clock

A command whose predecessor ends without executing is released by the gateway's `settled_below`, which only the datagram's MAC covered. Each channel got it
at its own time, up to 17 frames apart, and one of the first two couldn't reach the controllers. The release now has a tag for each channel, like a sample, and
travels in the relay that was sent anyway. Believing two peers' relays needs no tag, but fails when one of them is cut off.

## 204129 was the checker

A lane paused for 228 ms, and its clock stepped back by 173 ms meanwhile, so it applied an old frame. It can't tell that from a pause of 55 ms, and
its own clock fault is outside the bound. The checker asked whether the lane's clock was bounded when the *first* lane applied the frame, before the step. It now asks
at that lane's own application. A fault of another lane, a later one and an old one still excuse nothing.

Still open: if a step hides a pause of 3 s in one of three lanes, the checker has dropped that frame's votes, and reports a record without any (28 of 100 such seeds).

## Older faults that the new schedule shows

- 16809 failed in one build, and passes only by its schedule: one lane can't send to its peers while a channel and a sensor lie, and the lanes' locks stay apart for 6 frames.
- With three lanes, 1% loss and an equivocating sensor, 429b9b4 misses 41 of 80,000 frames, these changes 48, and a build before the attestations 0. A channel asks for
  attestations before its second peer's report arrives, and the attested records compete. Asking only if the last frame was undecided too gave 5, but cost the first frame
  with a channel down. Also asking after two hops gave 24, and ignoring an attestation after both reports 40. None was kept.

## Cost

In the simulator, before and after all changes but the vote on one sample:

| Scenario | Frames | Missed | Datagrams |
|---|---|---|---|
| `reference.toml` with 20 aircraft | 180,000 | 0, 0 | 3,687,892, 3,690,929 |
| `machine-down.toml` | 240,000 | 1, 0 | 6,534,612, 6,536,766 |
| Seven hosts with `shared_two_cores`, 180 seeds | 3,240,000 | 55, 55 | 112,403,069, 112,442,851 |

Nothing was measured on real machines.

## Exact rules and limits

- **Reading.** A probe's round trip to a computer gives an interval that contains its offset. A pause only widens it, and unusually wide readings are repeated. Delay above 1 ms a hop is subtracted while the round trips stay within 2 ms of the shortest.
- **Small error.** A clock that the intervals exclude moves to their midpoint, without the highest and the lowest. A sensor is set at most 3.75 ms above their lower end.
- **Error above 4 ms.** The process jumps to the largest cluster of computers. Between two pairs, the sensors and actuators decide, and then the later time; a channel that hears no other asks them before it follows the controllers. A lane refuses a frame that its jump back has prolonged.
- **Cold start.** A computer joins any running cluster, or else the median running actuator, restarted actuator or computer, in that order. If that is behind a lane's frames, or the surface's count of frames since, all jump past them, and a controller delivers nothing until its next round, for at most 10 frames.
- **Lost record.** For a lane without a flight record, a restarted surface counts its downtime by its wall clock. If that has gone back before its stored frame, it gives the end of its *reservation*, which it keeps 30 to 150 s ahead with one sync every 1 to 2 minutes.
- **When.** Every 0.04 to 8 s, more often under drift. A *hint* starts a round early, at worst every 640 ms: a datagram from the future, or a sensor that is late for 25 frames. A discrete actuator also starts one before each command, and waits up to a frame for it.
- A clock is *suspect* until a round completes after a wake-up 80 ms late, a backward step, a late delivery to a discrete actuator, or a hint to a sensor or a lane whose round keeps failing. A sensor then doesn't sample, a discrete actuator doesn't execute, and a lane neither applies nor marks the skipped frames. After a backward step, which can hide a pause, a controller excludes nobody. A discrete actuator drops its bindings at a jump, and has the delivering controller repeat them.
- "Never late", expiry, order past an unreachable actuator, and frame order after the surface loses its memory rely on bounded clock error. A lane whose own clock steps is outside that bound until its next round of probes, and a discrete actuator if it steps after the round that precedes a command, or that round fails.
- If every process restarts without its flight record, on wall clocks that have gone back, frame numbers can repeat when the surface has lost its memory too, or after a power loss if its wall clock has gone back by less than the age of its last write. A frame that a lane marked missed while the surface was down can then repeat too.
