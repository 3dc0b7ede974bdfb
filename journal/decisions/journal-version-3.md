# Version 3 of the journal

**Problem.** The chains need records that are found by digest and never replaced. Versions 1 and 2 have one row for each ID and no parents,
and their devices hold only a sequence number.

## Where the records are

| Option | Result |
|---|---|
| A digest in each command's row | Not built: one ID can have a record on each fork, and a merge has no ID. |
| An insert-only table, with the missing parents as a replicated value | Chosen. The head is the last key of an index, so a start walks no chain. |

A rebuild of a damaged file drops each record whose command it has lost, and computes the missing parents again. Otherwise the chain would look
complete without that ID.

## The migration

Each old command becomes a record without a parent, and merges give each chain one head.

- Version 2 applies a Raft entry without an fsync, so a client may have seen one that is only in the log. The migration applies the whole log.
- The result keeps the last entry's position and has no log. Replicas at the same position are identical, the most advanced one is elected, and
  any other copies it. Ranking them by event ID, as for version 1, would not have followed Raft's order.
- Wrong guess: that the old log can be read with today's check of its base. 7151f6f could stop before it had stored the base, and a healthy
  file would have been rebuilt without its last entries.

On real processes, data directories of 41f8a46 and 7151f6f opened with every field and event, and no retry executed again: with one gateway in
both orders of starts, and with three in all 24. With 40,000 commands on a loaded machine, the API answered 2.4 s after the start, and the file
grew from 33 to 36 MB. 7151f6f refuses the new file. Where the journal of 41f8a46 was lost at the upgrade, a refused command came back as
`unknown`.

## A late intact journal

Two replicas on stale or empty disks can start an epoch without the third, whose journal is then replaced.

| Option | Result |
|---|---|
| Merge its rows | The old design. It dropped events and differing outcomes, and it imports rows that no mark vouches for. |
| Let the late journal win | Not built: it would take back what the group has confirmed since. |
| Keep the file, and recover the commands from the aircraft | Chosen. `gerrow restore` of that file is safe, since any journal may be stale. |

Each copy across epochs first saves the old file. It is deleted only if the new journal has every event, and every stage of every command.
