# What the simulator and the model check found

The design had been through small models, and the code passed its scenario tests and flew 400 aircraft without a
violation. These were still wrong. Each row is a decision about where to fix it.

| Found by | Defect | Fix |
|---|---|---|
| simulator | A stale journal showed a command as `queued`; it had since executed, and was reported `refused` | "never signed" is no proof for an inherited row: it ends as `unknown` |
| model check | Two gateway boots in one frame chose the same fence, and a `refused` command executed | the fence comes from a later frame than the boot's first estimate |
| promise check | After a disk loss, an old ID with a new action got the old action's `executed` | a starting gateway holds unknown IDs until the logs are in; a duplicate needs the same order |
| simulator | A gateway cut off from both controllers timed out and signed an ID that their disks held | it waits for at least one controller, since nothing executes without one |
| simulator | A channel that guessed its parent wrong, or missed a switchover, voted uselessly for ever | it votes again on a new parent; every 16th confirmation goes to the channels |
| simulator | A channel that alone held a command never matched, so its exclusion never ended | evidence expires after 40 frames |
| scenario test | A liar that echoes each prober's time made a cluster of two with every clock, and a cold start never ended | a pair counts only as a majority |
| scenario test | After a second cold start, `surfaces` followed the computers to before its used frames, and waited an hour | it tells them to jump past those frames |
| simulator | Clocks that were *ahead* (an idle actuator's, both controllers') were never noticed: only datagrams from the future were a hint | a delivery outside its window and an old repair request are hints too |
| simulator | `surfaces`, with its clock behind after a partition, applied records from its own future | it refuses a delivery that was sent more than 2 ms ahead |
| simulator | With 4 ms hops and a late sensor no repair fitted the frame | on such a path the channels time the cutoff themselves |
| simulator | A closure under an old sequence number hid the execution of the same ID under a new one | executions are imported first; an inherited closure waits for the logs |
| simulator | After the aircraft's time went back, an actuator kept an older boot's higher fence and closed every command | it reports that fence, and the gateway starts above it |
| simulator | Each cancellation stalled the queue for a ground round trip | a channel follows closures back to the last execution |
| simulator | Reordered log pages stretched a catch-up to 139 s | early pages are kept |
| simulator | A sensor set its clock from a reading that a pause had widened, and resent a sample that preceded its frame | it needs a narrow reading, and samples again after a correction |
| simulator | On a slow path, the fallback record without a setpoint beat the one with it for six frames | that fallback needs a real repair and a peer that lacks the command |

Failing seeds, as the fixes went in: 6 of 1,200; 12 of 6,000; 9 of 8,000; 12 of 102,400; 6 of 100,800 (one more machine's 1,600
did not finish, because the gateway's poll was quadratic in its open commands); 0 of 102,400. Several were caused by the fix before: following closures let a closed queue use up a frame's votes, and the
channels' own cutoff started the race of the last row. Three were false alarms of the harness or the checker.

The last six rows had no scenario test at first. Each part of those fixes, and of the smaller ones that went in with them,
was reverted by itself, 20 reversions in all, and each now fails a test in `crates/protocol/tests/scenarios`. Seven passed the
first version of their test, mostly because a healthy network hides the race. The closure has to overtake the log pages, a
closed queue uses up a frame's votes with hops of 10 µs but not of 100 µs, and a wide reading does harm only to a clock that is
already ahead.

## After the tuning

The campaign on the tuned code (8f694df) failed on 6 of 102,400 seeds. Only the first cause was new; small changes of timing had
moved the seeds onto the others.

| Seeds | What happened | Fix |
|---|---|---|
| 17047, 88212 | On a path with jitter and a dead channel, the backoff for congestion left out four repairs in five, and a setpoint executed 10 to 15 frames late | the backoff applies only while first attempts arrive |
| 17530 | The clock of `surfaces` stepped back during a pause of 12 s, so no time seemed to have passed, and it applied the record in its queue | after a backward step it applies nothing until a round completes |
| 94847 | The same in a controller, which excluded a channel on 12 s old evidence | it judges nothing until then; this has no scenario test |
| 54412 | A liar gave a restarted channel a cancelled setpoint, and its votes matched nobody's until the expiry | a peer that holds the receipt answers with it |
| 93252 | False alarm: a lying channel replayed a lying sensor's exchange, whose samples the adversary had not recorded | it records them |

The next campaign (90424c9) failed on one seed, 57305. `surfaces` and both controllers were killed 0.15 ms after a setpoint executed,
before any had written it, and the gateway lost its disk. No surviving disk had ever held the ID, so its second execution is one that
P2 counts apart; the checker had assumed that an actuator's disk holds whatever it executed. Syncing first would put a disk into the
frame path.

The promise check, extended to several hosts, then found two more:

| What happened | Fix |
|---|---|
| `check` aligned a gateway's own host by its wall clock, and reported false P2 and P3 violations | the gateway records its estimate of the frame time once a second |
| A `surfaces` that started while all computers were paused set its clock 5 ms ahead, and two samples preceded their frames | wide first readings are taken again |

On ce6311d, 2 of 58,600 seeds failed. In 6596, a cold start under 25% burst loss left two computers 14 ms ahead, and a sensor that
couldn't reach `surfaces` followed them; it now needs three. In 2359 the aircraft's time fell 44 s behind, and the simulator waits only 38 s
for the last frame. No promise covers a majority of wrong clocks, so the simulator now also waits for the time that backward steps hid from the
paused computers and `surfaces`. A first form allowed the sum of all backward steps, which one large step on a sensor made unlimited.

On a starved machine, `check` still reported false repeats, because hosts are aligned only to about a frame. It now allows two frames
when it matches a resubmission to its execution.

The campaign on f81528b, with the reserve channel and the cap on a sensor's lead, passed all 102,400 seeds at the first attempt. Partial
campaigns on the commits before it had no failure either. It had not shown that the reserve channel cost frames on a slow bus, since a
missed frame is no violation; a sweep over delays did ([repair-timer.md](../decisions/repair-timer.md)).

**Pattern.** None was in the 2-of-3 vote. The wrong answers were all in what a restarted gateway believes, and the losses
of redundancy all came from messages that the lean first attempt no longer sends: a process that hears nothing can't learn
that it is wrong. Each saving needs a slow path that tells it.

## Three lanes, devices and hosts

Of the first 400 seeds with these conditions, 152 failed, most by the exclusion in [one-harness.md](../decisions/one-harness.md).

| What happened | Fix |
|---|---|
| With one channel down, an omitting channel kept a healthy sensor out for good | a sample is left out only on both peers' word |
| After that fix, a sensor that sent two values cost 1,354 of 3,000 frames while a channel was down | a second value with a valid tag is the sensor's own proof; 12 of 3,000 |
| With the request bucket full, no repair came, and a controller held a record that all three channels had voted for: one equivocating sensor cost 712 of 16,000 frames | three votes are delivered at once; 0 of 16,000 |
| A lane that was killed before its actuation had already recorded a setpoint as executed | a receipt follows a confirmed application |
| A controller sent a frame that it had seen confirmed, because its view of the lanes had lost the lock | it remembers the confirmed frame |
| A stale gateway took two empty logs as proof that a setpoint never executed | an unidentified setpoint in the lock leaves it unproven |
| Commands for an earlier history were renewed for 10 s, and blocked the queue | they are rejected at once |

The checker's false alarms were all about what it forgets: the votes of a record that was chosen minutes before the next output, or while
all lanes were paused. It also expected five missed frame numbers before the safe state, which a clock that was set back doesn't give.

Three seeds lost every clock and every flight record of an aircraft while its wall clocks were seconds behind, and frame numbers
repeated. P4 assumes bounded clock error, and no real record would survive to show the repetition. The checker is unchanged; the simulator
erases a lane's record only if three computers have kept the time, or no wall clock is behind.
