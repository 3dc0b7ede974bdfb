# Journal IDs, lineages and verdict records

## The problem

Twelve known issues (25, 105, 112, 327, 432, 434, 435, 474, 476, 486, 503 and 580) had one cause. The gateway did not know what its journal had lost, and inferred it:

- whether a request was older than a loss, from `issued_at_ms` and the time of the start;
- whether an open command could be resumed, from four marks, both logs, the actuators' boots and the age of its version;
- a command's remaining time to live, from two wall clocks;
- which of two commands owned a position, from their arrival times.

Each fix had added a condition, and each condition had a counterexample. A lost cancellation, for one, leaves no trace that a silent controller can't hide.

## The decision

docs/recovery.md has the design. A random journal ID replaces the first inference, a lineage with a witness the second, and the aircraft's frames the last two.

| Option | Result |
|---|---|
| Never resume after a single gateway's start | Simple, but every crash of the process drops an open fuel cut. |
| With a witness, resume everything at once | If a backup has served in between, it may have refused a queued command, which the original then signs under a new number. So unsigned commands wait for the mark and the heads. |
| With a witness, renew every signed command at once | Built first. A release for a paused actuator was renewed during the 1.8 s in which the start held a client-chosen fuel cut, so the cut missed its 2 s (`p3_paused_actuator_delays_a_fuel_cut_by_at_most_2_s_across_a_gateway_restart`). A command that was bound in vain now waits for its chain. |
| Stamp each row with the lineage only | After a failover during a recovery, the merge of old records would give up commands of the new journal ID. The row has both IDs. |
| Name the last log entry's hash in the witness | The next append can compact that entry before the witness is rewritten. It has the journal ID and the log position instead. |
| Write the witness from the first commit on | A start on a restored backup that crashes before it commits its new lineage would prove the old one. A replica writes it only once it has caught up and holds its epoch's identity. |
| Take a journal ID as current if its stored epoch equals Raft's | A test found that a rebuild lowers the term, so only the wall clock kept the epoch from repeating. A rebuild now ends the journal ID and the lineage itself. |
| Continue the lineage if every replica that the leader hears has a witness | By reading, not enough: a lagging replica and an empty one start an epoch and crash before its identity. Its first entry then outranks the lost commits in an election between two witnessed replicas. A witness now ends with an epoch that had no identity. With that rule, 48,000 seeds of the replicas' simulation with lost and slow disks lost no commit of a lineage. Earlier failures came from the simulation itself, which restored the witness with a backup. |
| Jump to 1,024 times the frame only after an unproven start | That state must outlast a failover. Always taking the maximum needs no state, and a first start jumps anyway. |
| Import a refusal record as final | It is signed before the device's mark has it, so another branch can execute the same ID. The verdict is signed after that. |

## Costs

- A rejection has two records instead of one. A burst of 800 refusals sent a controller 374 datagrams at first, above the test's limit of 256. Sending a verdict once, since it is repeated until confirmed, brought it back below.
- An unsigned refusal waits for the controllers after the device, and not beside it: one more ground round trip, and up to one more fsync.
- A position takes 7 bytes in a signed command, and a lane's state no longer fitted a datagram. An operator's name and the ID now share 92 bytes instead of 96.
- A reboot of the only gateway gives up its open commands. They resumed before, if the marks allowed it.
- A command for an aircraft that a new leader has not heard gets 503 instead of being stored and expiring.

`replication/wall_clock.rs` stays. A follower stamps a request's arrival and the leader computes its deadline from that, and `issued_at_ms` still orders setpoints.

## What is left

- After an orderly stop no device can prove its mark, so a client-chosen ID still needs both controllers (the first case of issue 105). A generated ID doesn't.
- A witness can't show that a copy of the journal has served elsewhere; only the aircraft can. If the only running controller lacks or hides the copy's records, and two channels have forgotten its commands or lie, a signed command of the original can execute after a later one of the copy. It can't execute twice.
  Requiring both logs or all four marks would narrow this, and bring back issue 486 for a dead actuator with a dead controller.

## Size

By `scripts/count_complexity.py`, for the uplink's recovery, gaps, chains, refills, outcomes, sequences and records:

| | Lines | Boolean fields | Time constants |
|---|---|---|---|
| b92710e | 1,596 | 20 | 19 |
| after | 1,872 | 14 | 11 |

The lines rose, against the plan. Verdicts and provenances are new, and the resumption that they replace was partly in the queue, which this count omits.

## Exact rules and limits

- With a witness, a signed command is renewed at once if no running controller reports a record that the journal lacks. An unsigned one, and one that was bound without executing, first wait for steps 1 to 3. A merge shows that a copy of the journal has served, and then they are all given up.
- A position is the previous one plus 1, and at least 1,024 times the aircraft's frame. It is therefore above any that the journal has lost. This is why a gateway accepts no command for an aircraft that it has not heard since its start.
- A stream ID is a journal ID and a counter. The journal stores the counter at which each earlier journal ID ended. A stream resumes from the lower of that and the client's counter, or from the beginning if the journal ID is unknown.
- Both name an action, never its index. Digests and signatures cover the encoding of a record, so its types only gain variants.
- **any other.** It is held for up to 5 s while its aircraft is recovering, or any aircraft in the first 5 s. If its own actuator still has a gap, or another, of any aircraft, has one that a controller may fill, it gets 503 with the current `id_prefix`, and nothing is stored; a `GET` gets 404.
- A search of the history waits until its aircraft have caught up, and gets 503 after 10 s. With the header `Prefer: wait=0` it is answered at once, with `"is_recovering": true` while commands may be missing. A stream with `Last-Event-ID` has only `aircraft` events until then. On a current disk without open commands, that takes one ground round trip. Neither waits for an aircraft that makes no progress for 3 s: they list it in `incomplete_aircraft`, lack its lost commands, and show its unconfirmed ones as `unknown`. A live stream omits such a command's changes until it is resumed or has an outcome.
- A gap that makes no progress for 3 s raises an alert and an event. It ends when the device and a controller have answered, or both controllers for a blank or stale device. If it `is_waivable`, both controllers have answered that they lack the commands too. The gap of a blank or stale device is waivable once one controller has been read. Restore a journal that has them, or give them up:
- **A gateway returns within 120 s, without a reboot, after its backup has served elsewhere. The only running controller lies or has an empty disk, and two channels lack the backup's commands.** An ordinary restart. — Reboot it or wait 120 s. Otherwise an open command can execute after a later one, though never twice.
