# Executed commands lost their position and time to live

**Found by** the promise check's campaign `overlapping`, whose report a model read. The cause had not been traced.

**How it showed.** Two executed commands kept their outcomes, and had no `position` and no `ttl_ms`. That campaign damages all three journals at once. `damaged_journals_lose_position` does the same with one
byte in a different row on each replica, and gives the same symptom on 829db40. The campaign's own disks were not kept, so that this was its cause is inferred.

**Cause.** One of the three rebuilt journals wins the election, and the others copy it. The commands that it had lost came back from the aircraft, whose records had neither field.

**Fix.** A command's record on the chain has its origin, with the operator and the time to live ([bug 24](bug-024-issue-time-forgotten.md)). The origin now has the position too, so the leader assigns it before it signs,
as one more than the highest in the journal and in its uncommitted writes. That covers every loss of a journal, also a single gateway's.

The first version gave every fetched command its position. A load with lost journals then showed position 1 executing after position 3: a command with a generated ID is accepted during the gap, and follows only
the positions that the journal has kept. A fetched command now has none where its neighbours' positions and times contradict it.

**Rejected.** The losers of the election still have the rows, and could offer them to the leader. That needs a new request between replicas, helps no single gateway, and leaves a time in which clients see no position.

**Tests.** `fetched_commands_keep_their_positions_and_their_order_in_the_history`, `fetched_command_has_no_position_above_one_that_was_accepted_during_the_gap`.

**Cost.** About 3 bytes in each signed command, and one more index. A fetched command still loses its position if a command was accepted during the gap with the same or a lower one, or if it had waited for over 100 ms while a later request was accepted.

## The check at a start

The same report notes that a start serves before its check of the journal has ended, which takes 25 s for a million commands. This is narrowed, and not closed:

- A start after a damaged write-ahead log waits for the whole check.
- Every start first compares the newest 10,000 chain records with their rows, which is the case that [released cargo twice](bug-012-stale-row-executes-twice.md).
- Every row that is read has its checksum verified, and an ID is absent only if two indexes lack it.

What is left is damage in another index, which can hide a row from a search until the check finds it (`search_before_check_ends`, which exits with 1). Waiting at each start would not remove that, since a page can be damaged at any time between two daily checks.
It would block a single gateway's fuel cuts for 18 s more for each day in the journal, which is never shortened. Only a checksum on each page closes it. SQLite offers that as a C extension that
the bundled source lacks, and a VFS of our own needs `unsafe` code and a new page format. Neither was attempted.
