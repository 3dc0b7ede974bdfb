# One deadline for each command

**Problem.** One queue spans four actuators that fail independently, and only the gateway could release the successor of a command without a receipt.
Probes and grace periods guessed which actuators were dead. So waits added up on a long link (bugs 251, 431, 487, 488), a restart dropped a command (436, 492), and a stalled
fuel cut was dropped for any waiter (605). Renewing all 64 commands of each queue overloaded the gateway (621).

| Option | Result |
|---|---|
| A fence that voids the open commands | Not built. A liar and a partitioned channel still bind a voided one. |
| Order for each actuator only | Not built. An earlier engine restart can follow a fuel cut. |
| A journaled deadline that only decreases, and a release frame in each later version | Chosen. `docs/protocol.md` has the rules. |

## Choices within it

- **When a waiter's device counts as answering.** Heartbeats show a silent surface only after 30 frames, and the stall is reported after 6. A read after that report adds a round trip.
  So the gateway reads the waiters' marks from the start, and uses any answer since the stalled command became the first. One kind of probe therefore remains, without a timeout.
  With only the gateway's path to the valve broken, that would let the cut expire behind a dead actuator, so a protective command near its deadline needs no answer.
- **The stalled command gets the validity less 8 frames.** By calculation, the whole validity puts a cut behind two dead actuators at up to 102 frames, against 95.
- **8 frames for each change of actuator, not for each command.** Otherwise four commands of a second dead actuator cost 32 frames.
- **A command that can't be signed is rejected, not lowered.** Signing is in order, so nothing behind it could carry a release frame. The timeout belongs to the actuator, since one for each command adds 1 s to a second actuator's stall.
- **The signing window** is 8 commands plus 2 for each frame of round trip and commit.
- **The release frame is one byte,** counted back from the expiry, because a lane's state with two commands nearly fills a datagram.
- **A lower estimate of the frame time counts only after a second.** Old heartbeats after a pause of the gateway would otherwise give a new command a deadline in the past.

## Results

Real processes, three lanes and three replicas, on a machine with a load of up to 90 on 32 cores (`system-tests/commands/test_fuel_cuts.py`). One run each. A wait excludes one round trip.

| Case | b92710e | Now |
|---|---|---|
| Cut behind each pair of dead actuators, no delay | 1.74, 1.81 and 3.57 s | 1.83, 1.87 and 2.07 s |
| The same at a round trip of 1.2 s | 3.13, 5.79 and 5.81 s | 1.76, 1.88 and 1.96 s |
| With a failover (its duration) | 2.12 (0.28) and 1.72 (0.26) s | 2.26 (0.34) and 1.85 (0.35) s |
| Cut whose actuator is down for 3 s, with a waiter | dropped | executed |
| Signatures for 60 commands that wait 3 s | 669 | 140 |

On a short link the wait is about 0.1 s longer than before where the old probes worked. Bug 621's burst of 64 aircraft was not repeated with this change alone.

## What failed

- **2.2 s does not hold for every queue.** A sweep under virtual time (one or two actuators killed, paused or cut off; round trips up to 1.4 s; 1% loss; a failover in a third) passed 903 cases, and the next waited 2.44 s.
  Its queue was release, heading, restart, heading, restart, cut, with both discrete actuators cut off from the controllers but answering the gateway. The gateway can't tell such an actuator from a healthy one,
  so each change of actuator beyond two added 0.16 s, until the fix of bug 641 below.
- **Seed 303221.** The rule that no command is signed 64 ahead of an unanswered one had lost its timeout. A setpoint with an expiry from a wrong clock is never answered, and blocked all later ones. It is no longer awaited.
- **A successor got one frame** behind a setpoint whose own time to live ended before its turn, and was refused although its actuator worked. The outside check found that; the sweep's commands all had one time to live.
- **Turns of 8 frames lost healthy commands** on an overloaded machine (bug 640): 8 of 35,850 in two campaigns. An answering device's command now gets a turn only if a protective command waits.
  The cost: another command behind a second actuator that is dead and answers waits 3.6 s, as on b92710e.

## Size

| Without tests | Lines | Boolean fields | Time constants |
|---|---|---|---|
| `queue.rs` and `open_command.rs` of b92710e | 848 | 6 | 7 |
| The eight files that replace them | 1,083 | 1 | 6 |

The lines rose, against the aim. The deadlines' schedule and the paths' states are longer than the probes and grace periods that they replace.

## The queue of a dead actuator (bugs 641 and 642)

**Problem.** A dead actuator's command sends no receipt, so its successor waited for its release frame, which follows the deadlines of all earlier commands, the working ones' too.
Each change of actuator thus cost 8 frames, even with one dead actuator. By calculation, 31 alternations took 6.7 s. After a failover, the 1 s for an unheard actuator came before the next one's 1.7 s.

| Option | Result |
|---|---|
| Cap the sum of the turns | Not built. It drops working actuators' commands after one fault, against P2. |
| A validity that follows the measured round trip | Not built. It helps only on short links, and a sudden delay or a slow commit would then expire every version. |
| Name the last working command as the predecessor | Unsafe. If the dead actuator returns, its command and the successor are eligible together. |
| Probe each actuator through the controllers | Not built. It needs a message that a lying controller can repeat, and misses a surface that answers and has no sensors. |
| A channel skips a predecessor whose last version has expired | Chosen. It needs no new field, and the command model has three rules for it. |

All commands of a dead actuator then share one deadline. The changes between two answering devices share one handover, with at least 3 frames each.
The mark reads now have consecutive nonces, so a device that stops answering later counts as unresponsive too. While a protective command waits, an unresponsive first command is stalled even if it is unsigned.

**What no design removes.** Order makes the working commands execute before the cut, and after the dead command's expiry, at one setpoint a frame. So 2.2 s can't hold for every queue unless they are dropped.
The tests assert 2.2 s for up to four working commands, and their own execution for each further one: 1 frame for a setpoint after another, and otherwise up to 3.

The sweep has 2,000 cases, and now gives a quarter of them up to 60 commands. All kept that bound. The median wait was 1.36 s, the 99th percentile 2.36 s and the longest 3.38 s. 26 cases, each with more than four
commands of answering actuators, exceeded 2.2 s. The earlier sweep had at most five commands, so its figures don't compare: 1.12 s, 2.02 s and 2.44 s.

Before the fix, a campaign on real processes also lost a fuel cut with `ttl_ms` 6,000 in this way, behind interleaved commands while two lanes were down. We did not replay its record.
Under virtual time, that fault with 60 commands at once exceeds the bound on the earlier code and keeps it now. With one command in each frame, both keep it. Four other new tests, and the random cases, fail on the earlier code.

**A wrong guess.** We expected ten setpoints between two dead actuators' commands to fit into 2.2 s. At a round trip of 1.4 s they took 2.3 s, since the stalled command is renewed until its report arrives.

**The cost, which is open.** Two final campaigns on nearly saturated cores each lost one engine restart, of 19,572 and 14,134 IDs, while the surface's lanes were down. Each was bound only in the last 1 or 2 frames before its lowered deadline.
We did not trace their predecessors. By inference, the shorter turn at a change between answering devices, 3 frames instead of 8, made that likelier. Restoring 8 frames would keep the skip rule's gain for dead actuators,
and give up the bound for a second actuator that answers and executes nothing. It was not tried.

**Bug 642.** A version for a new memory takes two round trips, for which the lowered deadline left no time above 0.7 s. Unless a waiter is protective or near its own deadline, the stalled command now gets them, and 45 frames for the restart.
A waiter on a link of 1.4 s pays up to 2.2 s for that. Ahead of a fuel cut the command is still rejected.

## Exact rules and limits

- **The acknowledgement follows the execution.** No earlier one is safe, because both controllers can die just after it. So that "within 5 frames" keeps its force, the checker also measures from the first binding. A first binding therefore needs a version that outlasts the 5 frames, or that expires at the deadline.
- Commands are signed in order. Each signed command costs renewals while it waits, so the gateway signs only 8, plus 2 for each frame of the ground round trip and the commit. It also signs everything up to a protective command, and up to the last command that waits for a stalled actuator.
- The channels report only on the first command, and a later one's actuator may be dead too. So the same commit lowers the following deadlines, up to a protective command or the last one that waits. Unless a protective command waits, it lowers only those of the stalled actuator and of devices that don't answer.
- The stalled actuator's commands get the validity less 8 frames. Those of another device that doesn't answer all get the deadline of its first.
- Any other command gets 8 frames after the latest deadline of a command that sends no receipt. After one that does, it gets 1 frame for a setpoint, 2 for a non-repeatable command, and 3 to 8 at a change of actuator.
- No step waits for the ground. The price is a double fault: a command is lost if its own actuator fails during its few frames.
- If the commit and the round trip together come within 0.7 s of the validity, an expiry counts from a frame one commit ahead, and its version is sent once that frame is reported.
- An actuator stores nothing, so its restart needs nothing from the gateway. The device stores each outcome together with its effect, and remembers the last 64. The gateway signs no command that is 64 ahead of one for which the same device has not answered.
