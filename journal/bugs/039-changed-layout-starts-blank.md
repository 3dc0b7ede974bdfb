# A changed fleet file starts aircraft on blank memories

**Found by** a model that tested the operator's procedures.

**How it showed.** A fleet grew from 6 to 12 hosts by the manual, and every old machine started on its old directory. The retry of an executed
release executed again. No disk was lost. The same happened to an aircraft that was removed, and added again after the hosts were reordered.

**Cause.** Placement is arithmetic on the fleet file, and each process reads only its own directory. One edit moved the controllers' logs, the
checkpoint and the journal at once. Three blank memories prove an ID new, as they must for a first flight.

## Fix

1. **A host that has flown refuses** (`supervisor/relocation.rs`). It exits with 2 if it holds a directory that now belongs elsewhere, or if its
   record's manifest shows that one of its memories doesn't survive the change. That needs no stored layout, so it covers `up` and earlier releases.
2. **A host that lacks data waits** (`supervisor/readiness.rs`). `keygen` keeps every layout in `FLEET_FILE.layouts`, begins a new *generation* when a
   memory doesn't survive a change, and writes the earlier layouts' hosts into the key files (version 4). The hosts tell each other over TCP whether
   they have their data. The wait ends when all have, when a majority of each earlier layout's *witnesses* is blank, or when one host has seen either.
3. **`gerrow move-data`** builds each host's `data/` from copies of the old ones. It writes to a new directory, so an interruption loses nothing.

A change *survives* if one log, a majority of the checkpoint's hosts and enough journals stay: the others then catch up as after a lost disk. So
replacing one machine, adding replicas and the documented step from one lane to three need nothing new. A copy that such a change leaves over is renamed,
since a later layout could take it for a current one. A controller whose number changes keeps its host's log, which it used to abandon.

| Option | Result |
|---|---|
| Only the refusal | Not enough. From `up` to five hosts, one refuses and four fly the aircraft anew. |
| `keygen` refuses without a flag | Not built: it can't know whether the last layout flew, and rerunning it before the first flight is ordinary. |
| Marked aircraft get a gap, and the airframe waits | Not built: it needs the same knowledge, in two protocols, and the blank processes would create files where the moved ones must go. |
| A blank host starts if the others have their data | Not built: one new host can get every memory of an aircraft. |
| `keygen` prints a list of moves | Not built: it would guess which layout flew, and journals have to be [merged](118-added-aircraft-strands-journal-rows.md). |
| The hosts send each other the data | Not built: a transfer protocol with its own recovery, for a rare event with a stopped fleet. |

My first design compared layouts only by the directories that a host has. A fleet that moved to other machines and back then looked complete on its old
disks. A host that was absent from a layout now counts as lacking its data.

A witness is a remaining host that stored a log or a journal. At first any host counted, but one that ran only channels, or nothing, is blank after a flight too.

**No witness.** If a new layout keeps no witness of an earlier one, no machine can say that the earlier one never flew. `keygen` then forgets that
layout only if its key files still have the access time 0 that it gave them, on a file system that updates access times. A read through a read-only
mount, a reflink or `O_NOATIME` leaves no trace, so this evidence is used in no other case.

## Later changes

Testers found holes in this fix, which have the entries [170](170-one-of-three-replicas.md) to 179 and 220 to 222. [Bug 221](221-replaced-host-with-added-aircraft.md)
replaced the generations by one rule, and states the invariant.

## Tests

`crates/fleet/src/layout/tests.rs` has the rules, and `tests/fleet/layout.rs` runs both the refusal and the move on real processes.
`reproductions/operations/documented_fleet_change.py` runs the shell commands of the manual in five kinds of change.

## Cost

- Nothing in the frame or command path. A fleet that never had a second generation opens no port.
- After a change, the machines need one TCP port between them, and a blank replacement machine waits until it reaches one that has seen the change end.
- A change that used to start at once, and silently lost redundancy or data, now takes a copy of every `data/`.
- Older builds can't read key files of version 4.
