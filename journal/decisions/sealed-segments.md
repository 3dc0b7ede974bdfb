# Sealed segments

## Problem

Every command stayed in the tables: 1,083 B and 13 index entries each. The check, a backup and a replica's download read all of them, at about 30 s for a million, and the last two inside one transaction (bug 643).
4,000 aircraft reach 30 million commands in four days. An ID must stay known for ever, so nothing can be deleted.

## Design

`crates/journal/src/segments/mod.rs` has the invariants.

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Who seals | Each replica by itself, since sealing changes no answer. | A Raft entry: applying it would wait for a file on each replica. |
| Equal files | A segment takes the final rows by event ID, and ends where a hash of that ID says. Rows that a leader reads are copied too, and only deleted later. | Leaving those rows out: which they are depends on when a replica seals. A fixed row count: one late change would shift every later segment. |
| The format | zstd blocks of 64 rows, each with a checksum. | A SQLite file for each segment, which keeps the queries, but also the 1,083 B. |
| Finding an ID | A sorted hash index in each segment. Eight indexes merge into one, in one pass. | A Bloom filter for each segment: 900 probes for a new ID at 30 million. One B-tree of all IDs: a page write for each command, and a check that grows. |
| Finding a chain record | The segments' ranges of sequence numbers, which follow the time. | Merged indexes for these too: 40 B more for each command. |
| A search | A 512-byte Bloom filter for each block, over the aircraft, state, action, operator and five lengths of the ID's start. | Indexes for each condition, which would be larger than the rows. |
| Repair | The existing path: salvage, restart, and a download, which now skips the files that the replica has. | Fetching one file by its digest while running. It fails when the replicas' files differ, so both paths would be needed. |
| A backup | One file by default, and a shared directory on request. | Always a directory: a script that copies only the file elsewhere would silently lose the history. |

No file is ever deleted, so a reader, a backup and a kept copy of the database need no coordination with the sealer. The price is that a merged index stays beside its inputs, 14 B a command for each factor of eight.

## Measurements

`measure_journal_with_a_long_history` generates the history, with rows as large and as random as real ones. [30 million commands](../measurements/gateway-at-4000-aircraft.md#30-million-commands) take 307 B each.

## Limits

- A rebuild after damage decodes every segment, to find the records that the damage has cut from their chains. The other two replicas serve meanwhile.
- Changing the gateways in the fleet file merges their journals in memory, segments included.
