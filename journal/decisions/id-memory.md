# Remembering an ID for good

**Problem.** Judged by physical effects, under pauses and lost disks, 26 IDs executed twice and 6 refused ones executed. A controller copied its
peer's log only at its start, logs dropped old entries, one controller's log counted as proof, and refusals were only in the journal.

## What the client is told without proof

| Option | Result |
|---|---|
| `refused` at once | Wrong if the missing log then shows an execution: the operator has been told that the cargo is on board. |
| Stay `queued` | Blocks later commands, and gives no answer. |
| Never send it; show `unknown`, then the old outcome or `refused` | Chosen. |

A refusal on one disk has the same flaw, since a restored backup takes it back. So a single gateway shows it only after both controllers have
logged it, or one has for 300 ms. Requiring both would let a dead or lying controller keep every refusal open. A refusal is a command that has always
been expired, with a receipt that the gateway signs, so the logs needed no second kind of entry.

## Filling gaps

| Option | Result |
|---|---|
| Resume at a sequence number | The old design. It misses gaps and later receipts below that number. |
| Compare digests of ranges | Not built. Commands in flight make the digests differ most of the time. |
| Follow each boot's change numbers | Chosen between the controllers: one request in 32 frames when idle, and 32 entries a frame when behind. |

The gateway pushes final records. Each side stores how far its copy reaches inside its own entries (`journal_through`, `complete_through`), so a
stale disk brings back a matching mark. A restart with a good journal reads no old entries. In virtual time, 6,000 entries reach an empty controller
within 5 s. Compaction encodes 64 entries with each write, because both controllers would reach the threshold in the same frame.

Setpoints are logged too, since lanes keep no IDs. Each keeps its newest 4,096, so a busy heading doesn't evict the current altitude.

## Wrong guesses

- "Two empty logs prove that an ID is new." With the gateway, both controllers and the actuators emptied together, 7 of 73 retried IDs executed
  again. A device still knows its last sequence number, and the lanes know each setpoint's. If no log identifies that command, only generated IDs are
  accepted for that device or setpoint. The actuator logs the gap, so that a later command doesn't hide it.
- "A gateway that may be stale must close what it inherits." That loses commands at an ordinary restart, so it resumes them if the logs show nothing later.
  The first version read the logs only above `complete_through`, missed the closure of the inherited command itself, and executed a cancelled setpoint.

## Measured

Real processes on five loopback hosts, one gateway, two aircraft, and 40% retries of any earlier ID. One fault at a time: a process paused or killed, or a
host restarted on a kept, stale or empty disk. Releases were counted at external physics.

| Lanes | IDs | Faults | Releases; acknowledged | Final states that changed | Still `unknown` |
|---|---|---|---|---|---|
| 3 | 6,302 | 53 | 3,717; 3,717 | 0 | 0 |
| 1 | 5,840 | 54 | 3,356; 3,356 | 0 | 15 setpoints, open when the lane began a new history |

[setpoint-intents.md](setpoint-intents.md) settles those.

## Found by the simulator's campaign, and by reading

| Defect | Fix |
|---|---|
| The gateway compared the lanes' lock with the logs only until it numbered a command, even if no lane had reported. A later setpoint hid the gap from the next boot. | The comparison is part of the proof, and the controllers log a signed marker of the gap. |
| A stale journal held an executed setpoint as `queued`, and both controllers had lost their disks since. | A log page carries its process's uptime. One controller must have run since the command was issued. |
| A setpoint was refused on one controller's log, and the other's then showed its execution. | A refusal needs both. |
| A command that only the journal had counted as a gap, and blocked typed IDs. | The journal closes gaps too. |
| A controller acknowledged a refusal up to a second before its fsync. | That acknowledgement asks for an fsync and waits for it. Other writes are still deferred. |
| A refusal was lost with the gateway's and both controllers' disks. | Its discrete actuator logs it too. |
| Two emptied controllers were still being refilled, at 320 entries a second, when the journal was lost. Their logs had the latest commands, and so passed for complete. | Until a refill ends, each actuator's latest entry was sent as a gap marker. That was not enough; see below. |
| An import of 6,000 IDs took 10 s on saturated cores, and the gateway took absent IDs for new after 5 s. | Its timeouts count from the last new entry. |

The first version of the uptime rule had no exception for a restart of the whole aircraft. It would have left each queued setpoint `unknown` after an
ordinary restart of a single machine.

A setpoint that the journal, both controllers and the lanes' lock all lost executed twice. The discrete actuators now hold each setpoint's newest 64
receipts, in memory. On disk that would cost three fsyncs for each setpoint, on the disks that non-repeatable commands wait for.

## A journal that is lost during a refill

The refill's markers named the last entry copied so far. A stale journal or log that reached past that entry closed the marker, and still lacked
later commands. With the markers, `overlapping-single` (seed 6, on 3 saturated cores) had 143 second executions and 189 executed IDs shown as refused or lost.

| Option | Result |
|---|---|
| Refill faster, or newest first | Not built. It only shortens the interval, which grows with the journal. |
| The device rejects a repeated ID | Not built. It covers neither setpoints nor a wrong `refused`. |
| A marker at the journal's last sequence number | Not built. That entry also arrives from the actuator or the other controller, and closes the marker. |
| The controller stores the journal's end until its copy is complete (`LogCoverage`) | Chosen. The same campaign on 11 cores: no second execution, and no final state replaced by another. |

A complete log is unverified again after a restart, since the disk may be stale. A controller also takes the coverage of a peer whose log it has read
to the end. Otherwise two single faults in a row would leave both logs partial, because the gateway's refill is five times slower than the peer's.
A gateway that knows of lost records never calls a copy complete, so the next boot knows too.

The cost is availability: nobody knows which actuators the lost records were for, so the aircraft takes only generated IDs until a complete journal is restored.
That run left 16,382 of 67,282 IDs `unknown`, against 4,104 of 53,496.

A device's gap marker was sent only once, and was lost with the disks that held it. Each boot of a controller now gets the markers of all known gaps.

Not fixed, found by reading: only the logs store gaps and coverage, so losing both controllers' disks while the gateway restarts forgets them.
Entries that a gateway imports from an actuator's log alone are not always copied to the controllers.
