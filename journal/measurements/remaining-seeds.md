# The seeds that still fail

After [the seed fixes](../decisions/seed-fixes.md), the 83 failing seeds of 7151f6f were run again, with three that failed only under the fixes'
first form (9833, 82365, 83859). Of these 86, 11 fail. Two more pass by timing alone (83859, 69200), and two were a false alarm
that is now fixed. Each cause was read from the seed's export. The fixes are proposals, and none has been tried.

Paths are under `crates/protocol/src` unless stated, lines are those of 893e8aa, and frames omit 90,000,000,000.

## Commands get no outcome

**39459: a sequence number from a wrong frame locks the channels. The product is wrong.** Hosts' clocks step by 27 minutes, and for a
moment the gateway sees frame 163062 in place of 82600. It numbers three commands from 1,024 times that (`uplink/queue.rs:58`), and its
`settled_below` follows. They never execute, so no log has them. The gateway restarts empty and numbers from the true frame. Channels 1
and 2 drop every lower number (`channel/commands.rs:46`), fuel cuts too, until the frames catch up. Only the restarted channel 0 binds.
*Fix:* a channel reports its `settled_below` in its heartbeat, and the gateway numbers above the second highest report, which one liar can't raise.
Also answer a command below it, so that the gateway signs it again under a new number.

**53689: an expiry from a wrong frame blocks the queue. The product is wrong.** During such a step, the gateway renews `restore-0-…62419-0`
with expiry 67743, 104 s ahead (`uplink/queue.rs:67`). A rejected command stays in the queue until the reported frame passes its expiry
(`uplink/queue.rs:116` and `199`), and nothing behind it is bound. *Fix:* a channel refuses a version whose expiry is more than
`VALIDITY_FRAMES` ahead, and a closure doesn't wait for the expiry. The refusal alone is not enough, since the version becomes valid later.

## A full request bucket ends the repairs

Both are the product's fault. After a few missed frames the leaky bucket is full (`rounds.rs:98`), and a lane asks for a repair about once in
16 frames. A fault that only a repair masks then costs most frames for as long as it lasts.

**97193.** Lane 1 and controller 0 can't send to the lanes. Controller 1 delivers only to lane 1, which it still hears, so it doesn't count as silent
(`controller/mod.rs:99`). One frame in 16 is applied, and a setpoint executes 113 frames after its binding. *Fix:* deliver to every lane
while `needs_every_path` holds or a miss is reported.

**82365.** Channel 0 is cut off, and sensor 1 omits its samples to channel 1. Channel 2 has all three, but sends its exchange only to the next
channel, which is 0 (`channel/mod.rs:130`). Channel 1's request is over budget, and the first repair round has no exchange. The two votes
differ for 7 frames. *Fix:* send the exchange to both peers while `needs_every_path` holds or a miss is reported.

## The rate limiter mutes a healthy lane

**77152. The product is wrong.** The gateway resumes after 0.7 s with a backlog of `unknown` setpoints and inquires about them together. The single
lane answers each inquiry with a receipt to all five computers (`lane/setpoints.rs:100`). That exceeds their burst of 256 datagrams, and they mute it for
200 ms (`crates/runtime/src/muting.rs:12`). No intent is acknowledged and no status is heard: 10 missed frames and the safe state. The record only counts mutes,
so this is inferred: in both cases examined, all computers ignore the lane for exactly 200 ms from the gateway's resumption. *Fix:* answer an inquiry to the
gateway, and pace the copies to the computers below the limiter's rate. `poll_unresolved` should also space the timers that a pause has made due together.

## A command is bound just before its expiry

**85475. The product is wrong.** The ground link's round trip is 1.2 to 2.9 s, above the documented 1.4 s. The channels bind a version in its last valid frame
(`channel/commands.rs:93`), the actuator can't execute it, and the next usable renewal arrives 28 frames later. *Fix:* bind a command for the first time only if its
version is valid for the whole window of 5 frames.

**69200**, on 7151f6f only. A cancelled setpoint is closed only after its expiry, 1.7 s later, but the proof timeout of 2 s starts at the cancellation
(`uplink/open_command.rs:190`). Two closures didn't arrive, and it was `unknown` for 1 ms with everything up. *Fix:* start the timeout at the expiry.

## A clock stays wrong and counts as verified

These are now fixed, mostly by other means: see [clock errors](../decisions/clock-errors.md). All four are the product's fault. The checker allows 100 frames after a clock fault, but a round can be 8 s away (`clock/mod.rs:18`), and only a datagram
from the future starts one early (`clock/mod.rs:193`).

**9833.** Three steps of 35 ms put the idle `actuator:engine` 5 frames ahead. For 3 s it gets nothing that would show this. It drops the first delivery as
too late, and executes the second in "frame 2769", really 2764. *Fix:* a delivery whose send time is too far in the past also calls `request_verification`, and waits for the round.

**88616.** Two channels are down and a controller spins, so no sensor or lane finds three computers (`clock/mod.rs:302`), and all stay `Verified`. The two remaining computers
follow the sensors, whose clocks step by 1.3 ms at a time. When the channels return, sensor 0 is 8.5 ms ahead of the lane, and its samples are applied.
*Fix:* a round that keeps failing makes the clock suspect, so the sensor doesn't sample until one completes.

**46555.** A partition separates host 0 from three computers, one of which drifts. The other two follow it by 6 ms, and sensor 1 follows them.
After the partition the lane moves back in two corrections of 3 ms. Neither counts as a jump, so no hint goes out, and the sensor is 6.6 ms early. *Fix:* a computer whose corrections add up to
more than 4 ms within a second sends the hints of a jump.

**96225.** With 3.5 ms a hop, a reading is 7 ms wide. Sensor 2 is 2.8 ms behind the channels, inside every interval, so each hinted round corrects by 0
(`clock/convergence.rs:68`). Its sample arrives at 6.3 ms, just after the second round, at which even every 16th frame votes. *Fix:* after a hint a sensor moves to the
intervals' midpoint, still at most `MAX_SENSOR_LEAD_NS` above their lower end.

## The simulator exceeds the fault model

**94905, and 83859 under the fixes' first form.** A lane without its flight record marks frames as missed that its earlier boot had settled. P4 assumes that a clock or a
record survives, and `is_clock_error_bounded` (`crates/testbed/src/simulator/aircraft.rs:259`) is meant to ensure it. In 94905 it is asked at the end of the disk fault, but other faults keep
the lane down for 92 more frames, in which every computer restarts. In 83859 it counts computers that restarted inside a partition and never synchronized.

The simulator's condition is wrong, and the checker is right. In 83859 the aircraft does use 130 frame numbers again, which only a frame floor outside the lanes can prevent.
*Fix:* the gateway and the discrete devices also supply the floor, and the condition goes. A lane without a record should also start marking after its clock's jump
past the floor, not before it (`lane/outputs.rs:91`); that alone should remove the violation of 94905.

## The three that failed only with the fixes

The fixes shifted each schedule onto an older fault. The exports differ from 7151f6f's long before the failure, and no failing path has a changed line.

| Seed | First difference | The fault on 7151f6f |
|---|---|---|
| 9833 | the first clock correction | With three steps on an idle actuator, it is still 3 frames ahead after 4.6 s and executes by that clock. The violation itself needs a lead of 5 to 6 frames, and was not reproduced in 480 scripted runs or 60 seeds of the same scenario. |
| 82365 | a controller's role in frame 18 | A cut-off channel, an omitting sensor and 1% loss fail 18 of 60 seeds, against 19 with the fixes. |
| 83859 | a controller's role in frame 713 | 94905 has the same cause and fails with both. No running clock was left for the clock fix to choose. Scripted restarts and 60 seeds of the same scenario didn't reproduce it. |

## Review of the checker's changes

| Change | Verdict | Evidence |
|---|---|---|
| An applied record's votes and samples are also sought among the unapplied ones | as strict | A match still needs the frame and the digest or values. In 18570 all three channels had voted. A sample from 6 s before its frame was "never sent", and now violates P4; like any early sample, only on the lane's host. |
| A cancelled command may be `unknown` if a final state follows | wider, left out | It passed a cargo release that was `unknown` for 5 s with no fault or loss: `p2_cancellation_does_not_excuse_unknown_…`. |
| A partitioned computer counts as a wrong clock beside a clock fault | wider, left out | One partition of 20 ms and one channel's clock step passed two commands out of order, and an effect 400 ms late: `p3_holds_with_one_wrong_clock_and_one_partitioned_computer`. |

**59036 and 79302 were a false alarm.** The checker dropped a role change that a controller recorded during its Byzantine fault, and took the active controller for the standby
ever after. It now keeps every role change. The clause is still judged only outside faults, and now also catches a controller that became the standby during one.

## Commands, after the chain and the surface

Seeds 0 to 69,999 of d660d62 had 11 failures about commands, and 85475 failed again. They have four causes. Each of the first three has a test in
`crates/protocol/tests/scenarios/renewal.rs` that fails without its fix.

**33521: a fuel cut executes twice.** A gateway started on a damaged journal, and its clock stepped forward by 111 s. That ended its wait of 1.8 s at once, so it
read the marks while a command of its last boot was still queued at the channels. The controllers had not reported that record either. The command executed, and its
retry was taken for a new ID. The first reading of the violation, a controller that repeats a confirmed command, was wrong.

| Option | Result |
|---|---|
| Wait for the aircraft's frames alone | Not built: it adds a ground round trip to each start, and never ends without a link. |
| Don't count the time by which a poll is late | Not enough: each pause would lengthen the wait. |
| Count that time only if the aircraft's frames confirm the expiry | Chosen. The wait never ends earlier than before. The gateway wakes in each frame of it. |

A scenario with such steps and kills failed none of 40 seeds before the fix either, so only the scripted test shows it.

**8244, 19948, 64127: late after the first binding.** The actuator had restarted over a second earlier, and a paused or distant gateway still sent a version for the old
boot. The channels bound it, the actuator closed it, and the version for the new boot came a ground round trip later.

| Option | Result |
|---|---|
| The new boot executes the old version | Unsafe: it doesn't know what the old boot closed. |
| The channel asks the actuator before each binding | Not built: two more hops for each command. |
| The channel compares the boot in the actuator's clock probes | Chosen. Replies now carry it too, since the channels of 19948 had restarted. On a mismatch the channel probes once a frame, in case it missed the restart. |

With kills of the actuators and pauses of the gateway at each command, 27 of 30 seeds failed before, and 0 of 30 after. 19948 also showed that each closure in a burst challenged the
actuator again, which hid a boot that the gateway already knew, so it renewed the other commands for the old one.

**43677, 59926, 85475: `unknown` after a cancellation.** We blamed a link above the supported 1.4 s, but 59926 has 1.02 s. Since the chain, a refusal needs the receipt, perhaps
an earlier request for the mark, and the closure: up to three round trips, against a fixed timeout of 2 s. The timeout now adds four times the shortest of the chains' latest round trips.
With round trips of 1.2 to 2.9 s, 17 of 124 seeds failed before, 16 of them first on this, and none does so after. Restarting the timeout at each answer would not do there: the first can take over 2 s.
On that link, 4 of the 124 still refuse a command at the end of its time to live, since most versions expire in transit. That is the limit of 1.4 s, and the checker still calls it a violation.
With the relays, 85475 became one of those: a few packets a second have a longer least delay than 96 with independent jitter. The drawn scenario was wrong, since it
demanded commands beyond the round trip that it configured. Excusing such links in the checker would have tested less. The campaign now configures
`max_ground_round_trip_ms` for a long link with low loss, and still demands its commands. A lossy one keeps the default.

**6464, 18427, 30516, 33647, 67833: a gap that never ends. The simulator was wrong.** Both copies of a record were dropped by the ground link, or in 33647 never left a killed
gateway. A descendant reached the aircraft, and the journal was lost before a controller had fetched the parent. No copy exists, and the gap is the right answer. Preventing it needs a
controller's acknowledgement before each descendant is sent or closed, which would delay a fuel cut by a round trip. The simulator assumed that a spared controller has every record. It now waives a
record if neither controller's file has it, and either the link loses datagrams or a kill held its copies. Any other gap is still a violation.

With these fixes, seeds 70,000 to 102,399 had two more:

**101712: an effect 209 ms after its binding.** A delivery waited in a paused actuator's socket while every computer and the lane restarted, and the frame time went back by 7 frames. The actuator
followed, which reopened the window. It now discards its bindings at each jump of its clock, and the controllers repeat the current ones.

**78217: refusals with everything up. The checker was wrong.** The client sent 59 setpoints a second for 50 s, and the aircraft executed exactly 50, one in each frame, until the backlog reached the time to live
of 10 s. A command that lived that long, behind more commands than 20 a second can execute in that time, now counts as an overrun. A slower aircraft fails with a shorter backlog.

## Frames and clocks, after the chain and the surface

Seeds `0..70000` had eight such failures, with four causes. All four were in the product. Above that range, 80083, 81803, 87187 and 94263 had the first message below; they were not read, and pass now.

**11697, 19471, 49673: a second outcome.** The computers restarted during a safe state, with wall clocks that were behind, and a lane had lost its record. The floor was the
surface's last output, so the missed frames after it were marked again. On real processes the same floor put frame time 1.4 and 4 s back, which prolongs every signed expiry.

| Option | Result |
|---|---|
| A cold start prefers any running clock | Not built: the only running computer may lie, and in 11697 none ran. |
| The gateway supplies the floor | Not built: it follows the aircraft's time, and its own clock faults would then move the aircraft. |
| The surface reports a frame that its timer advances | Chosen. It counted those frames for its timeout anyway. While it is safe, a lane's request raises the count, which repairs it after a restart. |
| A lane's request always raises the count | Rejected: one partitioned lane that drifts would keep making a flying aircraft jump. |
| A restarted surface adds a margin to its stored frame | Rejected: each of its restarts would make right clocks jump. |
| Only a clock that is behind a stored frame jumps 2 s further | Chosen. The checkpoint is up to 1 s old, and a power loss of everything repeated outputs on real processes. |

Drawn conditions on three hosts, each replaced 20 times a minute for 2 s, failed 11 of 200 seeds before, and 4 with the count. In all four the surface had restarted too, so
no process or disk knew the frames. The checker now allows a repetition only then: the lane has lost its record, the surface has started since it last heard that lane,
and the frame is after the surface's stored one. With a restart of the surface every 1.5 s as well, 22 of 1,600 seeds fail without the margin and 8 with it.

*Still open:* those 8, of which one was read. Every clock and record is lost, and the new time falls after the surface's stored frame but before the last one used. Frame numbers that had
outputs then come again, and the checker, which keeps its evidence by frame, reports a P1 violation.

**31075, 46555, 52871: a sample before its frame.** A partition left one lane 7 to 12 ms behind. It learned a lock from a peer, and rightly didn't apply it, since the datagram
came from the future. At its next wake-up a report of the surface, which has no send time, applied it: in two of the seeds 2 and 4 ms after the real deadline. A report now applies nothing.
`partitioned-hosts` went from 28 failing seeds of 200 to 0.

**66038: frame time ran 0.3% fast.** The bounds of a round lose the path's delay at each end, and so did the computer's own reading, whose width is zero. With one witness
ahead, that reading became the lower bound and said "2.5 ms ahead". So on a slow path one drifting or lying computer moved all clocks. The own reading is now as
wide as the subtraction. `drifting-computer` went from 38 failing seeds of 40 to 0.

**9314: the standby sent.** A backlog ran at 25 commands a frame. By the code, a thirteenth for one actuator exceeds the controller's 12 signature checks, and the standby takes over 5 ms later.
The first delivery of a command with two valid tags, inside its window, now doesn't count. A liar can't repeat that, whereas a higher limit would only move the failure.

Missed frames before and after all but the margin: `machine-down` 2 and 1 of 240,000, `one-faulty` 0 and 0 of 200,000, a replaying sensor 0 and 0 of 20,000.

## The whole range

Commit 4dc52b8 failed 20 of the seeds `0..102400`, and 2 of the new seeds `300000..310000`. 7151f6f had failed 83. None of the 22 is a repeated, reordered or falsely refused command.

**14 seeds: a false head.** A controller claimed a head while it lied, and never supplied its entry. The gateway read each boot's heads once, so that controller stayed unread after
its fault had ended, and with it the gap of a blank device stayed open. A claim without an entry for 3 s now makes the gateway read the heads again. All 14 pass.

**Open: 3726, 45272, 45328, 58580, 94716, 96685.** The standby sends. In the two that were read, the actuator ignores the first delivery, both controllers send 5 ms later, and the
command executes once, in its bound frame. The guess is that the delivery makes an idle actuator correct its clock, and that the jump discards the binding (8ed39aa).

**68723: executed 17 frames after its first binding.** A gateway resumed from a pause and took old heartbeats for new, so its estimate of the frame time was 17 frames low. It signed a
last version, which the channels bound in its last frame. The estimate then rose, and it renewed that version.

| Option | Result |
|---|---|
| A version is the last only once no renewal can follow in time | Not built: without any fault, a time to live of 300 ms would lose its last 6 frames. |
| Renew a last version that expired unbound | Not built: a binding's report can be lost. |
| The boot that signed a last version never renews it | Chosen. A pause can then shorten a time to live that has under 1.7 s left. Migrated commands are all last versions, so another boot still renews. |

**73668: a record that no controller has.** After a gap, the gateway refused over 700 expired commands in one frame. Their copies were pages of 4, sent twice, and it sent 3,655 datagrams in that
second. The aircraft's record counts 7 mutes and 132 overflows. The closure raised the mark, and the journal was lost 1.5 s later, before the controllers had fetched what they dropped.
Pages are now filled to the datagram, up to 24 entries. Pacing was not built, since a slow fsync releases the datagrams of many polls at once. Some thousands of refusals in one commit can
still exceed a controller's burst, which costs a waiver if the journal is lost at once.

With the false head fixed, 1899510 ran the whole range again, and failed exactly those 8. Of the new seeds `400000..410000` it failed one, which was not read: in 404405 a sample
precedes its frame by 13 ms.

## Followers with wrong clocks

**3726, 45272, 45328, 58580, 94716, 96685: the guess was right.** In all six a clock fault left an idle actuator wrong for seconds. The delivery started a round, the jump dropped the binding, and the active
controller repeated it only after 5 ms, together with the standby.

| Option | Result |
|---|---|
| Keep the binding at a jump forward | Rejected: the actuator can't tell its own error from a change of the aircraft's time (101712). |
| The standby waits longer | Rejected: it slows every takeover. |
| The actuator tells the controllers that it has dropped the binding | Chosen. The delivering one repeats it at once. `idle-actuator` is the scenario. |

**404405: a lane applied by a clock that it knew to be wrong.** It was 13 ms behind for 3.4 s, and a partition left it too few agreeing computers for a round. It refused each delivery as early, until
jitter hid the lead in a datagram from a lane that was slightly behind too. A sensor already stopped when a hint came while its round kept failing, and now a lane does. Hosts that step back by 53 ms
while cut from the channels failed only 1 of 100 seeds, and two variants none, so the regression test is scripted. A first form included the discrete actuators, whose deliveries have their own check.

The repeated frames after the loss of every clock and record are in [frame-floor.md](../decisions/frame-floor.md).

## Two false refusals

With the fixes above, the whole range failed two other seeds. In both, a command executed and was reported as refused.

**100612: the product was wrong.** A setpoint was signed for one epoch, closed, signed for a later one, and executed there. The surface then came back stale, and
later the gateway did, with only the first version. The surface still knew that version's epoch, and denied it. But the gateway's probe stands for every version
that a forgotten boot may have signed.

| Option | Result |
|---|---|
| A lane closes a probe only if the surface remembers its epoch and all later ones | The seeds passed. But a clean stop also counts as a possible loss, so each of the nine fleets of the `restarts` campaigns left 14 to 54 setpoints `unknown`. |
| A start that is not from a clean stop forgets every earlier epoch | Chosen. The surface has then lost memory anyway. |

That leaves backups of a clean stop, which nobody can tell from the stop itself: the gateway outlives the stop, signs the command again, it executes, and then both the device and the
journal are restored. The discrete devices had the same hole. An intact controller holds the receipt, but its answer raced with the device's. A controller now answers a probe either way, and a
closure for an earlier boot or epoch counts only after both have said no. We first asked that only if the device's mark was unproven, but the gateway's own closure proves
the mark, so its next boot refused the command.

**54173: the simulator was wrong.** Three replicas on an empty journal refused a cancelled command before they knew any frame, so its record had the number 235,190.
The simulator keeps a refusal in the journal until a device's mark has reached it, and took the mark 92,160,000,102,401 to have done so. It then destroyed the only copy,
which the fault model excludes. It now follows the records' parents. The mark did not change between the refusal and the retry.

## A backlog that executes nothing

Seed 509734 sends 60 setpoints a second with 2.2 s to live. In a standing queue each reaches the head as it expires. Its successor then waited for the gateway's release, which
follows a heartbeat, and expired too: 1 to 4 executed in a second where 50 could. The checker had excused that by the backlog, until it counted only commands that executed.

Refusing at admission what can't make it would need an estimate of the queue's speed, and would refuse some that could execute. Instead a channel now skips a setpoint whose last
version has expired. That is safe whatever the clocks say, since a record takes only a higher number than its parent's. The seed executes 8,849 of its 11,949 commands, where it executed 4,296.

The first form of the controllers' answer passed every seed, and left 301 discrete commands `unknown` in the `restarts` campaigns. A discrete actuator sends its closure to the
controllers too, and they repeated that in place of a denial. The simulator accepts `unknown` after such faults, and the scripted tests had only setpoints.
The [journal's model](../decisions/journal-model.md) has neither versions nor denials.

## The whole range, build by build

| Build | Seeds | Failing |
|---|---|---|
| With the fixes to the standby, the marks and the frame floor | `0..102400` | 54173, 100612 |
| With those two fixed | the same, and `500000..510000` | 509734 |
| With the denials and the skipped setpoints | 107,280 of the same and `600000..610000`; the rest had not finished | none |
| [On three machines](../decisions/three-machines.md#why-it-was-withdrawn) | the same, and `700000..710000` | 12, of which 3 have no tie to the placement |
| 0f7f34b | the same, and `800000..810000` | none |

## Totals

- Seeds `0..102400` give 1,024,000,000 aircraft-frames, half of them with three lanes. A seed takes about 1.3 core-seconds. On commit 0f7f34b, the last that ran them all, none failed, nor did any of `800000..810000`. Any change of timing draws other schedules, and earlier builds failed 0 to 2 of as many.
- With three lanes, 1% loss, 0.7 to 2.2 ms a hop and one machine down throughout, `gerrow sim scenarios/simulated/machine-down.toml --seeds 100..140` missed 0 of 2,400,000 frames.

## Four seeds that passed by chance (bug 666)

9314, 18427, 19948 and 33647 failed on one build with the relays and the tables, and passed on the next with no fix. That build was compiled again, with prints in the log, the refill and the
simulator's waiver rule. All four causes still existed.

**19948: the standby sent. The system was wrong.** The actuator was paused, so the standby took the command over. The window passed, the pause ended, and 0.36 s later the channels bound the command again.
The standby was still in `Delivering`, and sent without asking. A binding after the window now returns it to `StandingBy`. The active controller also delivers that binding 5 ms sooner.

**9314: both controllers stayed `starting`. The system was wrong.** After a burst of 5,200 refusals each log lacked 2,367 outcomes, which it fetches at 48 a second. Each answer settles an old record, which is evicted at once.
By the code, a second copy of the answer then looks new, its parent looks missing, and the parent on the disk starts a scrub of the whole history. The prints showed a scrub that restarted after every answer, for 49 s.
That scrub is for a start on damaged segments, so a log that has been complete once in its boot now skips it. A wrong guess was the `corrupt_state` fault of controller 0: it damages messages only, and controller 1 had the same state.
Fetching the outcomes faster was rejected: every receipt would look like progress, and a narrow link would carry the requests.

**18427: a gap that never ends. The simulator was wrong.** The missing record was the verdict that adds a cancellation to an executed setpoint. The link had 24% loss, and the journal went stale 0.1 s later.
The simulator refused the waiver since the command was final, but no final state waits for that record. It now exempts only such verdicts.

**33647: the same, on a link without loss. The system was wrong.** The gateway signed about 950 refusals and verdicts in 0.1 s, and the journal went stale a second later. Neither controller had the record.
The burst is several hundred packets, which the hops' jitter reorders, and a relay dropped each one that 128 others had overtaken. Its replay window now has 4,096 packets, for 512 bytes a connection.
A wrong guess was that the controllers' sockets had overflowed, since the run counted 4,001 such drops. Those were of the killed lanes. An excuse for that case changed nothing, and was removed.

With the first three fixes on that build, only 33647 failed.
