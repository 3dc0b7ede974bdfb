# The surface decides the history

**Problem.** After a restart, the lanes of 7151f6f rebuilt the past from copies that could be stale. The model check's `lanes-restarts` executed a setpoint twice, two
lane restarts left setpoints `unknown` for good, and the safe output could [end without a reset](reset-after-minority-output.md). Each patch traded one of these for
another. Only the surface knows what moved it, so the lanes now ask it. [protocol.md](../../docs/internals/frame.md#the-surface) has the rules.

## Mechanisms

Commit 7151f6f holds the removed ones.

| Question | Before | Now |
|---|---|---|
| From which record does a lane continue? | both peers' locks; sealed locks from three computers; a lock file; the supervisor's last applied frame | the summary in the answer to its fence |
| What if those are missing? | a new history, after a timeout of 5 frames | it waits for the surface, without which nothing flies anyway |
| Did a setpoint execute? | confirmations between the lanes, and a cache of 4,096 origins | the surface's list of 64 |
| Did it not? | every lane's idle word; with one lane, intents on three computers and a query of four | a report that has reached the expiry or a later epoch |
| Is a record a reset? | its parent is over 6 frames old | its epoch exceeds its parent's |
| Which frames were missed? | a tally that the lanes merged and sealed | the surface's count |

The remaining branches on the lane count only save datagrams or set a timer.

## Decisions

**Several setpoints.** A move can skip records, and no lane may see a report for 64 setpoints in a row.

| Option | Verdict |
|---|---|
| The last command of each setpoint, as before | loses a command that the next one replaces |
| All 64 in each record | about 800 bytes more, in a record that is copied 19 times a frame |
| The gateway signs at most 8 ahead | 13 commands a second on a 600 ms link |
| The record lists its last 5 frames, and the surface keeps 64 (chosen) | 6 bytes in an ordinary record |

Five suffice only while the surface flies, since a safe one can be moved by a chain of any length. So the gateway signs only for an epoch in which the surface has already moved.
No setpoint can then be chosen while it is safe, which also answers how one is closed during a long safe state: its epoch has ended. A setpoint needs only its predecessor in
the parent record, so 64 execute in 64 frames whatever the disk does.

**A safe state ends every setpoint's epoch,** and P2 forbids losing them for that. A surface that remembers the old epoch holds any execution in its summary, and the channels
never bind a setpoint that the parent has. So the gateway renews the command for the new epoch, with no closure first.

**A reset that is chosen and doesn't move the surface.** Its children can still move it. If they stall, no channel has the state, and only a new epoch allows another reset. A timeout that recurs every 5 frames
would starve a lane whose reports take longer, and write an event each time. Instead a lane asks, and only a safe surface obeys, so one lane can't stop a flying aircraft.

**Leaving the safe state** waits for a report, and not for a reset on an old parent as before: that guess was the defect. In the harness, the frame after exactly 5 misses is already the reset.

**Memory.** A setpoint is written ahead of the move and synced ahead of the receipt, so no frame waits for a disk. A start takes its epoch from the Unix time in microseconds, so epochs need no sync;
the frame number, the first idea, is unknown to a surface without memory. A lane that knows a higher epoch proves a slow clock, and the surface skips past it. Lost memory is a range of epochs
and not a flag, because a clean stop can't be told from a restored copy, and yet accounts for every epoch up to its own.

**Seeds.** A user's surface can't read a lane's old lock file, so the lane offers it in its request. The same field carries the last reported summary, so a surface that loses its disk under running
lanes keeps its setpoints without the gateway. A seed decides no outcome.

**Closures and marks need a report that answers a later request.** An older report could predate the epoch that the command names. An execution is true in any report.

**No descriptor in the driver.** The lane looks for a report whenever it wakes, and every 2 ms while it waits. An ordinary frame has no request, and every tenth has a report.

## Model

`surface-model` had 21 rules, and now has 28. It was extended after the state machine was written, and found no fault in it. It gained restarts on any earlier memory, seeds, the window of recent setpoints,
renewal, and the epoch on request. One more rule, that a seed counts only before the first move, turned out not to be needed in it. Syncs and marks are not in it; the bounded model check has the syncs.

| Lanes, frames, restarts of the surface | States |
|---|---|
| 1, 3, 2 | 207,728 |
| 1, 4, 1 | 740,320 |
| 3, 2, 1 | 481,551 |
| 3, 3, 0 | 4,618,060 |

`lanes-restarts` has no counterexample with 3 deviations any more. Of seeds 0 to 9,999, five failed. Three are under wrong guesses; in 3992 and 9833, a discrete command executed late.

The syncs and the mark came later, with a power loss that keeps any write since the last sync, and three rules: a receipt waits for the sync, an execution raises the mark, and a refusal is shown only
once its mark is synced. Each is needed, and the model found no fault. `1, 3, 2` now has 320,957 states, and `3, 2, 1` has 644,995. The mark is one bit, for the one setpoint, and a closure has no deadline.

## Wrong guesses

- The harness timed the surface out by the clock of whichever lane had applied last, and only when some process woke. Both gave false results for P5. It now has its own timer.
- The planted bugs of the fence were invisible in the simulator, where an actuation reached the surface at once. It now delays some, as a network does.
- The planted bug that stops a lane from learning its peers' locks no longer breaks a promise, because the reports catch it up. It was removed.
- Following the majority's lock, which fixes seed 16809, bypasses a record that one lane applied. Its setpoint then executes in a later frame, which a test had assumed to be the first.
- A lane without a flight record first marked nothing until it started, which left its skipped frames unaccounted for. It marks from the later of its boot frame and the surface's last.
- A lane that started in the surface's last frame marked that frame again (seed 5303).
- A lock never used to go back. A new epoch takes it back, and a controller then delivered a frame that it had seen confirmed (seeds 6949 and 9269).

## Exact rules and limits

- **Report.** It reports its epoch, the tokens, a *summary* of its last record, and its last 64 setpoints: on each change or request, and every 10th frame. An ordinary frame needs no report. A lane asks for one after 15 frames without, and reports the surface as silent after 30.
- **Safe state.** After 5 missed frames, or a restart, it holds the law's safe output and raises its epoch. A later epoch outranks any frame. An epoch's first record is a *reset*: the law is initialized from that output and the summary's setpoints, with the reset's own if it carries one. If a reset is chosen and stalls for 5 frames, the lanes ask for another epoch.
- **Memory.** It writes a setpoint before it moves, with its replicas, and reports it as executed once that is synced. After a start it says which epochs it may have forgotten. It then takes the latest summary that a lane offers, and the gateway repeats any acknowledged setpoint that is still missing, under a new ID.
