# Judging promises by physical effects

**Problem.** The first independent check trusted the actuators' `executed` events, compared only the total of cargo releases with the
physics, and excused whatever followed the loss of the gateway's disk. It passed on a product that released cargo twice and late.

## Attributing an effect to an ID

A request to the physics has counts and the valve's state, and no ID.

| Option | Result |
|---|---|
| Compare totals | A second effect and a missing one cancel, and time and order are invisible. |
| Search for a matching of IDs to effects within the clients' intervals | Not built. It needs no record, but a failure names no ID. |
| Take the ID from the device's latest event, and the action and time from the physics | Chosen. The record is only a witness: the effect must still fit that ID's submission, expiry, order and acknowledgement. |

Half of the commands lack `issued_at_ms`. With it, the retry of an old ID has expired, and could not show a forgotten execution.

A killed supervisor loses the last second of its record, which would blind the frame clauses. So a machine's processes are stopped first,
and the supervisor is killed 1.5 s later. To the aircraft that is the same fault.

## Every full run

| Seed | Campaign | IDs | Faults | Seconds | Result |
|---|---|---|---|---|---|
| 1, 2 | 96 and 64 aircraft at once on 11 cores | | | | Abandoned. An aircraft took 12 to 18% of a core at real-time priority, not the expected 9%, and the gateways and the physics starved. |
| 3, 4 | four campaigns | | | | Abandoned at under half of the faults. Reading 500 files of `/proc` in each poll took seconds, since each system call released Python's lock to the load. |
| 5 | `redundant` | 59,796 | 1,500 | 673 | No wrong result. 39 needless refusals and 199 late replies, the examined ones while compilers saturated the cores. Finding 1. |
| 5 | `one-gateway` | 60,955 | 1,384 | 657 | Finding 2: 7 changed outcomes, and one executed ID shown as `refused`. One fleet stopped early, since its import took over 20 s. |
| 5 | `one-lane` | 56,791 | 1,500 | 854 | No wrong command result; 74 setpoints stayed `unknown`. Overloaded cores: about 3,900 runs of missed frames, 9 late sends, and lost record tails. |
| 5 | `overlapping` | 39,609 | 1,502 | 890 | On the same overloaded cores. Findings 3 and 4. One setpoint executed twice, and 4 executed IDs were refused. 233 `P4.deadline` and 84 `P5.refusal` results were not diagnosed. |
| 6 | `redundant` | 50,936 | 1,734 | 318 | No wrong command result and no needless refusal. Findings 1 and 4. 202 short runs of missed frames. |
| 6 | `overlapping-single` | 55,016 | 1,515 | 365 | Finding 5: 11 fuel cuts and 17 setpoints executed twice, and 61 executed IDs were refused. |
| 7 | `one-gateway` | 54,004 | 1,500 | 339 | After the fix of finding 2: only record gaps. |
| 7 | `one-lane` | 52,037 | 1,500 | 344 | No wrong result; 27 IDs stayed `unknown`. |
| 6 | `overlapping-single` | 53,496 | 1,528 | | With gap markers in refills; optimized debug build on 3 saturated cores. Finding 5 persists: 143 `P2.once`, 189 `P2.final` and 734 `api.durability`. Also 276 `liveness.commands`, 125 `P2.outcome`, 42 `P5.refusal`, 4 record gaps, 3 `P4.clock`, 3 `report.verdict`, 2 `P1.history`, 2 lost setpoints and 1 `P3.window`. |
| 6 | `overlapping-single` | 67,282 | 1,515 | | With [log coverage](id-memory.md); optimized debug build on 11 shared cores. No `P2.once`, `P2.final` or record gap, and no final state replaced by another. 166 outcomes were forgotten, 16,382 IDs stayed `unknown`, and 2,093 were still `queued`. 1,447 `liveness.commands`, 2 lost setpoints, 3 `P4.clock` and 536 timing overruns. 240 `P5.refusal`: in the one examined the whole aircraft was stopped. 4 `P1.lockstep`: in the one examined, a channel voted another digest with the same command, perhaps another renewal of it. |
| 6 | `overlapping-single` | | | | Release build. Abandoned after 10 minutes, at a load average of 169 on 32 cores. |
| 6 | `redundant` | 70,287 | 1,500 | | Release build, under the same load. No wrong command result, `unknown` ID or record gap. Finding 4's clause failed 153 times, among 22,542 runs of missed frames. 36 `liveness.commands`, 7 `api.reply` and 3 `P1.lockstep` were not diagnosed. These four runs preceded the check's corrections for cold starts. |

## Findings

1. Bursts overflow a process's ring. A paused discrete actuator recorded 500 late deliveries as suppressed duplicates; it now records only
   those inside their window. A restarted controller recorded `confirmed` for every entry that it imported; it now does so only for a command that it is delivering.
2. A gateway on an empty disk held unknown IDs for 5 s, but importing 6,000 IDs took 10 s. The hold now lasts while an import advances.
3. After a cold start on stale disks, with the wall clocks behind the frame time, two lanes continued the old history from a stale lock.
   The gateway saw no new history, and did not restore the setpoint.
4. A chosen record that only one lane applied restarts the channels' count of missed frames, so the surface can leave the safe output without a reset.
5. Both controllers and an actuator lost their disks, and the gateway lost its own 7 to 10 s later, before it had refilled them. The next gateway
   took their incomplete logs as proof that an ID was new. Fixed in [id-memory.md](id-memory.md).

`gerrow check` also reported a missing safe state when the airframe's host was stopped before the others. It no longer judges that last outage.

## Errors of the check itself

- It counted an output that the device had discarded, or never got because the lane was killed in between.
- It expected equal digests from equal inputs, but a digest also covers the history.
- It called the refusal of a replaced setpoint needless. It now requires the competing setpoint in the clients' history.
- It expected the safe output from an airframe that was catching up after a pause.

## After the devices became the authority

A device that keeps its memory now suffices for exactly-once, so the check lost its widest excuses.

| Before | Now | Why |
|---|---|---|
| A second effect, or one after a refusal, was excused if the journal and both controllers had lost their disks. | A second effect has no excuse. A refusal has one only with three replicas, while a fault kept it from the device. | No campaign destroys the devices' memory together with the other two. |
| After overlapping faults any command could stay `unknown`, and any outcome could change. | Only behind a gap that the status shows; an outcome never becomes another. | That is the promise. |
| The physics' controls were not judged during a fault of the airframe. | They are, with their age, and a reset after each safe output. | The physics now get deadlines. |
| A move needed no majority for a second around any kill of a lane. | It always needs a majority of `applied` events. | Only the device's event can be missing. |
| The check's physics took a request with an old `step`. | They only reply, as the interface specifies. | They answered a restarted airframe's probe wrongly, and would have let it withdraw an effect that had occurred. |
| `failed` was not a final state for the client. | It is. | Its durability was not compared. |

A gap's 503 is not retried at once, since a gap can last until a waiver and each typed ID would block its operator for 20 s. The ID stays
among the open ones, and is submitted again at the end. The six campaigns' faults, rates and limits are unchanged. Three new ones restart
two lanes, the whole fleet, and a single gateway with the devices. Only on one host do the devices then really lose their memory; elsewhere a replica restores it.

Errors of the check that these runs showed, and what replaced each:

- After a cold start that skipped an hour of frame numbers, it counted the skipped numbers as missed frames. It now counts the host's time.
- After a cold start that went on with the next number, it saw a reset "after 0 misses", although the surface had been safe for 4 s. Likewise.
- It compared a sample with the clock of a lane that had not yet adopted the new frame time. In a cold start it also tries the lanes' next clocks.
- It expected one digest from two channels that held different renewals of one setpoint. It still compares their outputs.
- It expected an outcome for a release whose device was stopped 6 ms after the effect, before any receipt, and lost its only disk. Nothing can know that outcome.
- It took a lanes' majority just before a kill of the airframe for a move. The physics or the next epoch must now show it.
- It lent an effect the previous command's ID when a kill came between the request and its event. The controllers' latest delivery now lends its own.
- Its physics kept an old session's step, and it expected an empty hold when a stale disk brought that session back.
- It required the surface to be safe at the instant at which a resuming lane said so. The report may be a frame old.
- It called a sample early whose frame number a cold start repeated. Such a sample must now stay unused.
- Its retries could hit one stopped replica three times, since all threads shared one rotation. A retry now goes to the next replica.

| Commit | Campaign | IDs | Faults | Result |
|---|---|---|---|---|
| `af4acef` | six short forms | | | All held. |
| `af4acef` | three short `restarts` forms | | | Three of the check's errors above, and finding 6. |
| `8fada8f` | `overlapping-single`, on shared cores | 47,164 | 1,545 | Failed: the check's errors, and findings 7 and 8. 19 gaps, and 8 `unknown` IDs behind them. |
| `8fada8f` | `overlapping`, on shared cores | 51,665 | 1,610 | Failed: the check's errors, and finding 7. No `unknown` ID. |
| `8fada8f` | `redundant` | 51,083 | 1,775 | Held. |
| `8fada8f` | `one-gateway` | 50,382 | 1,684 | Failed: findings 6, 9 (4 gaps) and 10 (8 IDs). |
| `8fada8f` | `one-lane`, load 30 | 50,843 | 1,759 | Failed: findings 11 and 14. |
| `8fada8f` | `one-machine` | 49,895 | 1,701 | Failed: findings 9 (4 gaps) and 10 (2 IDs). |
| `8fada8f` | `overlapping` | 58,199 | 1,558 | Failed: the check's errors, and findings 8 and 14. No `unknown` ID. |
| `8fada8f` | `overlapping-single` | 48,136 | 1,545 | Held. 17 gaps, and 6 `unknown` IDs behind them. |
| `8fada8f` | `restarts`, load 35 | 41,119 | 618 | Failed: finding 13, and an error of the check. No `unknown` ID. |
| `8fada8f` | `restarts-one-gateway`, load 26 | 51,350 | 600 | Failed: the check's errors, and findings 6, 11, 12 and 14. No `unknown` ID. |
| `8fada8f` | `restarts-one-machine` | 45,672 | 600 | Failed: the check's errors, finding 12, and 21 IDs `unknown` after [clean restarts](whole-host-restart.md). |
| `030cc8b` | three short forms | | | `restarts-one-gateway` failed by finding 6. |
| `c26a3f3` | `one-machine`, on shared cores | 50,015 | 1,601 | Failed: finding 9 (4 gaps). No `unknown` ID. |
| `c26a3f3` | `restarts-one-machine`, on shared cores | 52,949 | 600 | Failed: findings 12 and 15, and the check missed an effect in a new session's first request. 12 IDs were lost with the devices' disk before any receipt. |
| `c26a3f3` | `simulated`, nine files | | | One report counted 15 switchovers, and its export had 16: the check counted a Byzantine controller's event, which proves nothing. All nine had held at `8fada8f`. |
| `4dc52b8` | `redundant` | 50,559 | 1,701 | Held. |
| `4dc52b8` | `one-gateway` | 50,815 | 1,700 | Held. |
| `4dc52b8` | `one-lane` | 50,497 | 1,742 | Held. |
| `4dc52b8` | `one-machine` | 50,460 | 1,650 | Held. |
| `4dc52b8` | `overlapping` | 54,869 | 1,573 | Failed: 3 `P4.clock`, 3 `P5.safe_state`, 3 `liveness.commands`. |
| `4dc52b8` | `overlapping-single` | 53,645 | 1,545 | Held; 4 IDs `unknown`. |
| `4dc52b8` | `restarts` | 33,211 | 618 | Failed: a late safe output in each fleet. |
| `4dc52b8` | `restarts-one-gateway` | 46,678 | 600 | Failed: 2 `P2.once`, 1 `P2.target`, 8 `P3.window`. |
| `4dc52b8` | `restarts-one-machine` | 52,802 | 600 | Held; 4 IDs `unknown`. |
| `1899510` | `redundant`, load average 79 | 60,394 | 1,500 | Failed: 45 `api.reply`, 1 `liveness.commands`. |
| `1899510` | `one-gateway`, load average 24 | 50,724 | 1,543 | Failed: `gerrow check` reports an acknowledgement without a timely execution. |
| `1899510` | `one-lane`, load average 19 | 50,503 | 1,717 | Held. |
| `1899510` | `one-machine`, load average 5 | 50,532 | 1,676 | Failed: 4 IDs stay `unknown`. |
| `1899510` | `overlapping`, load average 59 | 60,145 | 1,558 | Failed: 1 `P4.clock`, 2 `P5.safe_state`, 5 `api.reply`, a late safe output. |
| `1899510` | `overlapping-single`, load average 13 | 52,445 | 1,545 | Held; 12 IDs `unknown`. |
| `1899510` | `restarts`, load average 45 | 39,439 | 618 | Failed: 1 `P5.safe_state`. |
| `1899510` | `restarts-one-gateway`, load average 19 | 48,942 | 600 | Failed: 1 `P2.once`, 4 `P3.window`, 1 `api.reply`, and as `one-gateway`. |
| `1899510` | `restarts-one-machine`, load average 10 | 52,369 | 600 | Held; 12 IDs `unknown`. |

Each run had seed 0, an optimized debug build and, unless noted, an 8-core machine of its own. The runs of `8fada8f` also had the surface's changes up to `47db18d`.

6. `gerrow check` took the lanes' majority for a move while the airframe's machine was stopped, and reported a refused setpoint as late.
7. `gerrow check` misaligned hosts around a cold start, and missed votes or saw acknowledgements before executions.
8. A gateway on a damaged disk showed an executed command as `sent`, for 11 ms and for 2 s.
9. A controller on an empty disk showed as healthy long before its log was refilled. Both controllers and the gateway lost their disks 1.3 s apart, each after a healthy status, and typed IDs stayed locked out.
10. A command that was never bound stayed `unknown` after a kill of its actuator, or of the airframe's machine.
11. An effect that a restarted airframe withdrew kept its number, so the physics counted it.
12. `lost` became `refused` when the journal was lost half a second later.
13. After a clean restart with the wall clocks behind, lanes repeated the frames after the surface's last move.
14. On saturated cores: a late safe output, a lane's early safe state, a late send, and a replica that closed connections 6 s after its start.
15. An airframe on a stale disk sent an unconfirmed effect again, which the physics failed as late. The gateway, on a stale disk too, showed an executed command as `failed`.

The runs of `4dc52b8` had a load average of 6 to 23 on 8 cores, and 64 in `restarts`; that of the two overlapping campaigns was not kept. Their failures are open. We read one `P2.once`:
a change of the fuel valve 5 ms after a cargo release got the release's ID, because a kill of the airframe had destroyed the next command's event and the controller had just sent the
release again. That is the check's attribution, and a `P3.window` result for the next command would follow from it. The other `P2.once` and the `P3.window` results were not read.

`1899510` differs from `4dc52b8` only in how a gateway reads the controllers after a stale device, yet three campaigns that had held failed. One passing run therefore proves little.
In `one-machine`, a fuel cut was signed, its actuator was killed before the first binding, and the restarted one had "no record": finding 10 is not fully fixed. The P3 reports of
`gerrow check` and the `P2.once` of this series were not read.

## On cores that are not saturated

Three fleets need about 8 cores, so `--fleet-index` now flies one on a machine of its own, and each run measures the idle share.
Runs that repeat one kind of fault found two causes within minutes that full campaigns had shown about once each.

| Finding | Cause | Fix |
|---|---|---|
| 16. 1 `P2.once` with 4 `P3.window` | The check's. Near a kill of the airframe it gave an effect the ID of the latest delivery, a suppressed duplicate, although the device had recorded both commands. The physics had two effects for two commands. | `fb82bd7` |
| 17. "Acknowledged, but did not execute", from `gerrow check` | A kill between an effect and its event left the effect out of the record: 5 times in 150 kills aimed at commands. We did not get the message itself again; the checker's test gives it for such a record. | `78ce96e`: the next boot records it |
| 18. `P5.safe_state` after 4 misses | A lane read its clock and then the surface's report, so its event preceded the new epoch by 0.2 ms. | `e96db3a` |
| 19. A safe output after 172 ms | A stall of 19 ms inside a tick advanced the airframe's clock, and was recorded only after the safe output. | `10ab4d4` |
| 20. Moves without votes, from `gerrow check` | A pause of 1.5 s hit the airframe between its clock reading and the lanes' queue, so right moves got a time before their votes. | `10ab4d4` |
| 21. `P4.clock`: two sensors 35 ms early for 4 frames | Controllers and lanes restarted on their wall clocks while all channels were paused. The first channel to resume followed the two controllers, and the others followed those three. | `d53247a` |
| 22. `liveness.commands` after a pause of the leader | With a gap open on any aircraft, each new leader held the typed IDs of all aircraft for 3 s. | `fc87ada` |
| 23. `P4.clock` by 25 ms or an hour, and `P4.deadline` | Only one lane survived, and a starting computer took the median of its time and the restarted actuators' wall clocks. | A running actuator outranks them |
| 24. `liveness.recovery` and `liveness.commands` | The check's. The pids wrapped, a new child got a killed one's, and the injector timed out before it recorded the fault. | It reads that pid's command line again |
| 25. `P4.clock` by 3.6 s | After a cold start an hour behind, the computers jumped to the resumed lane's last frame, and one output moved the surface. They jumped again 20 ms later, by the length of the outage, which we attribute to the surface's newer report. | Open |
| 26. 242 `P2.settled` after restarts | New in `528f493`, and not read here. `restarts` had no `unknown` ID at `77ac3b3`. | |

None of 16 to 25 was a wrong effect. For 17 we rejected recording the effect first: a kill would then leave an event without an effect, and undoing that for the built-in
physics takes a synchronous write before each effect. The new event has no ID, since the device stores none; the checkers take it from `signed`.

For 21, 45 such rounds drew all three channels to the controllers' time twice before the fix and never after it, without an early sample in either run. In the second,
a sensor jumped and returned within 5 ms, four times. We guess that a resuming channel's wide reading completed the controllers' cluster, and did not examine it.
`gerrow sim --seeds 0..5000` failed only seed 3726 with the fix, as without it.

With the fix of 23, none of those 5,000 seeds failed.

The 45 `api.reply` of `redundant` at a load average of 79 did not recur, and their cause is unknown.

| Product | Campaign | Cores | Idle | IDs | Faults | Result |
|---|---|---|---|---|---|---|
| `13d1683` | short `restarts-one-gateway`, with `--strict-timing` | 4 | 64% | 813 | 16 | Failed: 3 runs of missed frames. |
| `13d1683` | `restarts-one-gateway`, fleet 0 | 8 | 63% | 17,389 | 200 | Held. |
| `13d1683` | only kills of the gateway and the devices | 4 | 71% | 2,931 | 35 | Failed: finding 16. |
| `13d1683` | only kills of the airframe | 8 | 74% | 4,549 | 60 | Failed: finding 18. |
| `13d1683` | `overlapping`, fleet 0 | 8 | 68% | 18,329 | 519 | Held. |
| `13d1683` | `restarts`, fleet 0 | 8 | 63% | 12,946 | 206 | Held. |
| with the fix of 17 | only kills of the airframe, beside a compiler | 4 | 24% | 5,524 | 150 | Held, with 5 effects that only the next boot recorded. |
| `e96db3a` | `overlapping` | 12 | 36% | 53,577 | 1,573 | Held. |
| `e96db3a` | `restarts`, with 14% stolen | 12 | 26% | 40,334 | 618 | Failed: finding 19. |
| `e96db3a` | `redundant` | 10 | 25% | 50,878 | 1,583 | Held. |
| `e96db3a` | `redundant`, to saturate the cores | 7 | | | | Abandoned after 6 minutes, to free them. |
| `9339150` | all 27 fleets, each on its own machine | 8 | 52 to 89% | 14,540 to 17,908; `restarts` 12,299 to 12,915 | 200 to 600 | 24 held. Failed: `one-machine` 2 (finding 20), `overlapping` 0 (22) and 1 (21). |
| with the fixes of 21 and 22 | `overlapping` 0, `overlapping-single` 1 and `restarts-one-machine` 2 at once, with the [narrowed clauses](../measurements/changed-checks.md), beside a simulation at low priority | 12 | 0% | 52,198 | 1,223 | Held; 5 IDs `unknown`. |
| `e96db3a`, and with the fixes of 21 and 22 | only the faults of finding 21, beside that simulation | 12 | 0% | 4,085; 4,076 | 90 each | Both held. |
| `77ac3b3` | `restarts` | 12 | 29% | 39,352 | 618 | Held. |
| `77ac3b3` | `overlapping` | 12 | 33% | 43,588 | 1,325 | Failed: findings 23 and 24. |
| `528f493` | all 27 fleets, each on its own machine | 8 | 66 to 88% | 11,930 to 18,047 | 200 to 592 | 16 held. Failed: `overlapping` 2 (finding 23), `overlapping-single` 1 (25), and all nine fleets of the restart campaigns (26). |

Each named campaign had seed 0. The runs on 4 to 12 shared cores had an optimized debug build.

## The last runs

528f493 and 6c0c685 above were trial builds, whose changes are all in 0f7f34b.

| Product | Fleets that held | Violations |
|---|---|---|
| With the first form of the controllers' denials | 18 of 27 | 301 `P2.settled` in the restart campaigns ([cause](../measurements/remaining-seeds.md#two-false-refusals)). One false P1 of `gerrow check`, for a record that the devices accepted just after the surface's restart. |
| With its second form, the restart campaigns only, on 26 shared cores | 9 of 9 | |
| [On three machines](three-machines.md) | 27 of 27 | |
| 0f7f34b | 25 of 27 | In `overlapping`, [a setpoint executed twice](journal-damage.md#two-salvages-with-one-log-position). In another of its fleets, two executed commands lost their position and time to live, and kept their outcomes. That fits the same cause, and was not traced. |
| With that fix, `overlapping` only, with a fifth of the CPU time stolen | 2 of 3 | **Open:** a lane resumed after 1.4 s, read a report from a safe state 0.5 s earlier, and recorded an entry and an exit 4 ms apart. It should take no safe state from a report that may be older than its pause. |

Each run with a changed product found something that the last had not, so one pass of these campaigns proves little.

## After the bug fixes

Seed 0, one fleet for each run, on 8 cores of a virtual machine: three runs at a time for the first six, and then two. During the first six, compilers and another test
used the same cores. A is 96ae7fa with the first fixes of bugs 110 and 193, and that of 271. B is 71423c2 with those of 272 and 299 to 302 too. Both are optimized debug builds.
The first six runs had the clauses of f09077b, and the others the [narrowed ones](../bugs/110-checkers-excuses.md). The seventh and eighth had the client that [hid bug 271](../bugs/271-connection-closed-after-an-early-refusal.md).
A fleet was flown again only after its failure had led to a change.

| Fleet | Product | IDs | Faults | Idle | Stolen | Result |
|---|---|---|---|---|---|---|
| `overlapping` 0 | f09077b | 18,070 | 519 | 3% | 13% | Failed: 4 `P5.safe_state`, 13 `api.reply`, 98 `liveness.commands`, 30 `liveness.frames` |
| `one-machine` 0 | f09077b | 19,308 | 500 | 3% | 16% | Held |
| `restarts-one-gateway` 0 | f09077b | 10,546 | 200 | 3% | 14% | Failed: 3 `P3.window`, 19 `liveness.commands`, 24 `liveness.frames` |
| `redundant` 0 | f09077b | 24,892 | 500 | 4% | 6% | Failed: 1 `P5.safe_state`, 61 `api.reply`, 14 `liveness.commands` |
| `restarts-one-machine` 0 | f09077b | 18,039 | 200 | 5% | 5% | Held |
| `overlapping-single` 0 | f09077b | 20,246 | 515 | 8% | 4% | Held |
| `restarts` 0 | f09077b | 13,777 | 206 | 33% | 3% | Held |
| `one-gateway` 0 | f09077b | 16,768 | 534 | 36% | 2% | Held |
| `one-lane` 0 | f09077b | 16,960 | 584 | 43% | 0% | Held |
| `overlapping` 1 | f09077b | 16,868 | 525 | 42% | 0% | Failed: 2 `P4.physics` |
| `one-machine` 1 | f09077b | 16,905 | 575 | 54% | 0% | Held |
| `restarts-one-gateway` 1 | A | 16,853 | 200 | 49% | 0% | Failed: 2 `P4.deadline` |
| `redundant` 1 | A | 16,864 | 558 | 41% | 0% | Held |
| `restarts-one-machine` 1 | A | 17,301 | 200 | 54% | 0% | Held |
| `overlapping-single` 1 | A | 15,647 | 504 | 47% | 0% | Held; 4 IDs `unknown` |
| `restarts` 1 | A | 13,591 | 206 | 40% | 0% | Held |
| `one-gateway` 1 | A | 16,780 | 542 | 51% | 0% | Held |
| `one-lane` 1 | A | 16,883 | 583 | 51% | 0% | Held |
| `overlapping` 2 | A | 17,029 | 542 | 53% | 0% | Held |
| `one-machine` 2 | A | 16,919 | 534 | 54% | 0% | Held |
| `restarts-one-gateway` 2 | A | 16,308 | 200 | 45% | 0% | Held |
| `redundant` 2 | A | 16,781 | 559 | 42% | 0% | Held |
| `restarts-one-machine` 2 | A | 15,213 | 200 | 62% | 0% | Held |
| `overlapping-single` 2 | A | 17,775 | 513 | 61% | 0% | Held |
| `restarts` 2 | B | 13,478 | 206 | 46% | 0% | Failed: 1 `report.verdict`, 1 `report.verdict.P5` |
| `one-gateway` 2 | B | 16,782 | 559 | 47% | 0% | Held |
| `one-lane` 2 | B | 16,782 | 583 | 45% | 0% | Held |
| `overlapping` 0 | B | 18,215 | 519 | 44% | 0% | Held |
| `redundant` 0 | B | 16,798 | 559 | 41% | 0% | Held |
| `restarts-one-gateway` 0 | B | 16,706 | 200 | 46% | 0% | Held |
| `restarts-one-gateway` 1 | B | 17,069 | 200 | 45% | 0% | Held |
| `overlapping` 1 | B | 17,927 | 549 | 56% | 0% | Held |

| Violations | Cause | Outcome |
|---|---|---|
| 74 `api.reply` | The product's: a replica's early 503 closed the connection. | [Fixed](../bugs/271-connection-closed-after-an-early-refusal.md) |
| 3 `P3.window` | The product's: `executed_frame` was a frame early after the airframe lost its disk. | [Fixed](../bugs/270-executed-frame-of-an-inherited-effect.md) |
| 2 `P4.deadline` | The product's: a controller's clock was a frame behind in a cold start. | [Fixed](../bugs/272-late-send-after-a-jump-past-the-floor.md) |
| 2 `P4.physics` | The check's. In a cold start the computers had a frame time an hour behind for 90 ms, which no output had. Two effects came 8 and 34 ms after their bindings, and counted as an hour late. | In a cold start the binding channels' clocks count. That also catches a late effect before a step forward, which the outputs' times excused. The stored flight then held. |
| `report.verdict` | The checker's: we had [narrowed a limit](../bugs/110-checkers-excuses.md) by a wrong derivation. | The earlier limit is back. No result of a second check of that flight was kept. |
| 5 `P5.safe_state` | Starved cores. In the three that we read, the surface had been safe, and its report reached the lane 24 to 70 ms after that had ended. | No change |
| 54 `liveness.frames`, 117 `liveness.commands` | Starved cores. Those that we read lie in the minute in which the compilers started, with stalls of up to 90 ms in every process. | No change |
| 14 `liveness.commands` in `redundant` | The physics failed an effect as late. The two that we read started in the last frame of their window, on starved cores. Where their last milliseconds went was not traced. | No change |

Later, every campaign held in its one run on 5a1915b, with 12 cores each. Every overrun was of `liveness.frames`.

| Campaign | IDs | Faults | Idle | Timing overruns | `unknown` |
|---|---|---|---|---|---|
| `one-gateway` | 50,447 | 1,683 | 60% | 117 | 0 |
| `one-lane` | 50,969 | 1,784 | 63% | 85 | 0 |
| `one-machine` | 50,405 | 1,676 | 79% | 1 | 0 |
| `overlapping-single` | 50,935 | 1,570 | 71% | 47 | 13 |
| `overlapping` | 52,804 | 1,610 | 52% | 9 | 0 |
| `redundant` | 50,684 | 1,743 | 56% | 36 | 0 |
| `restarts-one-gateway` | 45,440 | 600 | 65% | 3 | 0 |
| `restarts-one-machine` | 46,854 | 600 | 73% | 0 | 0 |
| `restarts` | 36,757 | 618 | 49% | 0 | 0 |

## The earlier series, on one lane and one gateway

Every mode ran once on a release build of commit `f9f7784`, and no clause was violated. Up to four flights ran at a time on 20 cores
of a 32-core virtual machine, without `--strict-timing`. Other work used about 12 of the 32 cores during the first 3 of the 6.5 minutes.
The scenario files were copies that differed only in `seed`.

| Mode | Seeds | Faults or files | Commands executed | Result | Timing overruns |
|---|---|---|---|---|---|
| `live` | 8201 | 443 process faults | 3,460 | held | none |
| `hosts` | 8202 | 751 process faults | 5,335 | held | 2 `liveness.frames` |
| `scenarios` | 8101 to 8115 | all 15 files, 257,200 frames | 6,595 | held | 2 `liveness.frames`, in `gateway-restarts.toml` |
| `simulated` | 8107 to 8115 | all 9 files, 68,200 frames | 4,397 | held | none |

Each overrun is one missed frame, just after processes of another flight on the same cores resumed from a pause of 2 s.
