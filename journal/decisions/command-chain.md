# An ID is new only by proof

**Problem.** After a start on a journal that might be stale, the gateway of 7151f6f decided that an ID was new if enough logs lacked it. Each log could
itself be stale, so further mechanisms estimated how far a log could be trusted, and each patch traded a double execution for a lockout. Seeds 78694, 66530,
27975 and 43352 executed a setpoint twice or a refused fuel cut, 5913 revived an overtaken command, and in 51 seeds a gateway that had never lost its disk took no
typed ID again. A fuel cut with a generated ID waited 11 s for an import.

**Decision.** Each actuator's commands and refusals form a hash chain, and its device stores a mark. Absence from the journal is proof only when the journal
holds every ancestor of the mark. [The manual](../../docs/internals/recovery.md) has the rules, and [the model](../../models/journal_model.py) tests them.

## Mechanisms

7151f6f holds the removed ones.

| Question | Before | After |
|---|---|---|
| What has the journal forgotten? | three to five logs read to their ends by cursors, with a timeout for each source | the device's mark, and the controllers' heads |
| Is a log complete? | coverage, `journal_through`, `complete_through`, uptimes, the lanes' lock | nobody asks; a record is fetched by its digest |
| Is something lost for good? | gap markers in three logs, under the ID `gap` | a parent that the journal lacks |
| How does a controller get the log? | acknowledged pages from the gateway, and a cursor on the other controller | it asks for the parents and outcomes that it lacks |
| When is a refusal final? | after fsyncs at three processes, or at one and 300 ms | when the mark has passed it and, with a single gateway, the running controllers hold it |
| What stops a second execution of an ID? | the gateway's import, a search by ID in the controller, and another in the actuator's log | the gateway alone; the actuator has no disk |
| What is a refusal? | a command with expiry 0 | a variant of `ChainContent` |
| The actuator restarted with a command in flight | `lost` | closed for the old boot, then signed for the new one |

A non-repeatable command no longer waits for its actuator's fsync. The record travels in the write that the command already had, and the controllers' copy wakes nobody.

## Forks

A gateway on a stale journal can sign a second child of one record. The first design kept one line: the chain continued from the mark, and everything else was
abandoned. That fails when the journal and the device come back stale together. A generated fuel cut, which must wait for no import, is signed on the stale mark.
The controllers' newer records, which did execute, are then the abandoned fork, and the next loss of the journal forgets them.

| Option | Defect |
|---|---|
| Continue from the controllers' newest record | A liar offers an abandoned record with a higher number, and the real line is lost. Telling the two apart needs the import. |
| Order the forks by the gateway's boot | Boots are random. A counter would have to survive the loss of the journal. |
| Close a fresh number at the device before the first new record | It delays every start by a round trip and an fsync, and a generated ID by the controllers' answers. |
| Sign the imported outcomes again on the surviving line | A second path for every outcome. |
| Merge, as Git does | Chosen. One ID can then have a record on each fork, so a refusal must close them all. |

Merging also removed every walk. Each record in the journal is an ancestor of the head, and each parent is held or listed as missing, so a start reads one small
row for each actuator. A controller reports all its heads, so no order among them is needed.

It made the migration uniform too. An old command is a record without a parent whose mark has no digest. The journal, a controller and a device each derive that
from what they stored, and the old signatures stay valid. If the journal is lost at the upgrade, the old entries are heads like any other. Chaining them by
sequence number at the controller was rejected: no old signature covers a parent, so a liar could invent one and cause a gap on an intact journal.

## Other decisions

| Question | Decision | Why |
|---|---|---|
| Are records signed? | Commands are. The others have a MAC under the gateway's own key. | Only the gateway reads them. A MAC takes 0.1 µs, and a signature 70 µs to make and check. |
| How long is the second controller awaited? | While it runs and brought something in the last 2 s. | Without a wait, a liar's empty answer wins. Without a limit, a liar blocks typed IDs. The mark is the proof, and this is only further evidence. |
| Could two controllers' copies stand in for the mark, when a single gateway's actuator is down? | No. The refusal is `unknown` until the actuator returns. | The assumption lets the device be the only memory that survives. |
| What does a waiver do to open commands? | They stay `unknown`. | A waived record may be their execution. |
| Do controllers keep every setpoint? | The newest 12,288. | At 20 a second they would grow by 0.5 GB a day. Past that, a lost journal needs a waiver for typed setpoints. |
| One ID for two actuators | Both records are stored, and the first row stays. | Waiting for every chain would let one dead actuator block the others. |

## Wrong guesses

- *A closure is final for its record.* Once a command can be signed again for the next boot, a stale journal holds the version that was closed, and a controller or a
  delayed datagram repeats that receipt. A gateway now asks about an inherited command with a version that has its own boot ID in place of a signature, and takes only the
  receipt for that.
- *A command above all four marks has not been overtaken.* A device that lost its memory has forgotten the later execution. The model found it; a later command that names
  an earlier boot now prevents the resumption.
- *The device could be asked by sequence number, as before.* Two forks can have one number once frame numbers have gone back. A digest for each of the device's 64
  executions would have added 1 KB to every checkpoint, so a boot that can't number from the frame takes a random step of up to 2^20.
- *The first query that a device remembers bounds what it has forgotten.* Seed 4910 delivered a query from before an actuation to a device that had lost its memory since, and the executed
  command was reported `lost`. 7151f6f has the same fault, but its simulator never restarted a device. A query now counts only with the device's current fencing token.
- *An inherited command can wait 0.7 s for a dead actuator's mark.* That delayed a fuel cut behind it past the promised 2 s. It now waits 100 ms.
- *A controller that runs is a copy.* A promise check replaced the disks of one controller, the other and the gateway within 3 s, each after the status showed
  every process healthy, and 1,778 IDs were locked out. The refill took 64 records every 200 ms. A controller is now `starting` until it has the heads that the
  journal had at its return and every parent that the journal can supply, and asks again 40 ms after an answer. Showing every missing parent would raise an alert for a lost datagram.
- *The mark makes a refusal final.* With both copies for the controllers lost on the way, the journal and the device then lost their one machine, and the retry
  executed. A single gateway now waits for the heads in the heartbeats, and asks for those at once. It waits 300 ms for the second controller, since the first may lie, and for none
  that is silent, since a lost command must be reported while both are down.
- *The controllers can fetch an inherited command's outcome.* They ask once a second. The journal was lost 470 ms after it showed `lost`, and the command came back as
  `refused`, since only the gateway knew of the binding. The gateway now sends that outcome with its commit.

## Seeds with other causes

| Seed | Fix |
|---|---|
| 39459 | A starting gateway asks the channels for their highest signed command, and numbers above it. A number in the heartbeat was rejected: with one channel dead, the second highest report is too low, and the highest may be a lie. |
| 53689 | No channel binds a version that expires over 3.4 s ahead, and no command waits for one. |
| 69200 | A setpoint's 2 s for a proof start at its expiry. |
| 77152 | Inquiries about unresolved commands leave 5 ms apart, however many are due. |
| 85475 | A first binding needs a version that is valid for the whole window, or is the last. |

## Size

This redesign and [the surface's](surface-history.md) were to take 1,000 lines out of `crates/protocol`. They did not: it has 60 lines fewer than before, and only because 117 moved to the gateway. It has about 4% more characters of code.
The recovery paths that went were replaced by merges, heads, waivers and the migration of two stored formats, and the fixes to clocks and timers added 110 lines.

| Commit | Lines | Without inline tests | Also without comments and blank lines | Characters of those, without whitespace |
|---|---|---|---|---|
| 7151f6f | 8,994 | 8,880 | 6,970 | 241,757 |
| 18e83b1, both redesigns | 9,264 | 9,130 | 7,148 | 251,947 |
| b783b51, after a second reading | 8,977 | 8,853 | 6,888 | 248,898 |
| 1899510, after the fixes that the campaigns led to | 9,208 | 9,084 | 7,070 | 256,828 |
| 451fbd3, after a third reading | 8,994 | 8,870 | 6,859 | 254,135 |
| 7e52a1f, with the journal's old rows in the gateway | 8,877 | 8,753 | 6,755 | 250,404 |
| 0f7f34b, after the last fixes | 8,934 | | | |

```sh
find crates/protocol/src -name '*.rs' | grep -vE 'tests(/|\.rs)|fixtures' | xargs cat | wc -l
```

The other columns cut each file at `mod tests {`. The second reading found no dead mechanism and no long duplicate. Of its 287 lines, about 55 are layout, since
`rustfmt` keeps an enum's variants on one line once each has a doc comment. 16 moved to the harness, their only user, and 10 are an inline test's. The rest were constructors that
listed defaults, types and accessors with one use, and two readers of the old command layouts. These changes left `gerrow export` of seeds 0 to 47 byte-identical.

The third reading took out 214 lines, and only 1% of the characters: much of it was signatures and literals that `rustfmt` spread over many lines. The rest were
two constructors that listed defaults, lists of re-exports, wrappers, and state that was kept twice. Another 117 lines moved to the gateway, so the project is no smaller for them: the
migration of the journal's rows, and the state of a damaged chain. The protocol's scenarios fly on a fixture of the migrated rows, which a test of the gateway compares, so no planted bug
needs a build of the gateway. After each merge, `report.json` of seeds 0 to 199 and `gerrow export` of seeds 0 to 23 were byte-identical.

Rejected, since they change only the count: moving the 124 lines of inline tests, and `use super::*` for some of the 390 lines of imports. A `Default` for a command's row would save 30 lines,
but needs a default command.

No long duplicate is left, so 1,000 lines would have to come from whole mechanisms. Each of these would change behaviour. The sizes are estimates.

| Mechanism | Lines | What would be lost |
|---|---|---|
| The observer and its pages | 300 | The events that an aircraft observes while the ground link is down. |
| The readers of stored formats 1 and 2 | 180 | The upgrade from 41f8a46 and 7151f6f in one step. |
| The transfer of a law's state | 120 | A channel could rejoin only at a reset. |
| Attestation by the lanes | 70 | Frames, while a sensor lies and a channel is down. |
| The reports of a failing setpoint | 50 | Its early refusal; it would expire. |
| The restoration of setpoints | 40 | An operator would repeat them after the surface has lost its memory. |
