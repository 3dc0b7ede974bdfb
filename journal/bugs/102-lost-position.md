# Executed commands lost their position and time to live

**Found by** the promise check's campaign `overlapping`, whose report a model read. The cause had not been traced.

**How it showed.** Two executed commands kept their outcomes, and had no `position` and no `ttl_ms`. That campaign damages all three journals at once. `damaged_journals_lose_position` does the same with one
byte in a different row on each replica, and gives the same symptom on 829db40. The campaign's own disks were not kept, so that this was its cause is inferred.

**Cause.** One of the three rebuilt journals wins the election, and the others copy it. The commands that it had lost came back from the aircraft, whose records had neither field.

**Fix.** A command's record on the chain has its origin, with the operator and the time to live ([bug 24](024-issue-time-forgotten.md)). The origin now has the position too, so the leader assigns it before it signs,
as one more than the highest in the journal and in its uncommitted writes. That covers every loss of a journal, also a single gateway's.

The first version gave every fetched command its position. A load with lost journals then showed position 1 executing after position 3: a command with a generated ID is accepted during the gap, and follows only
the positions that the journal has kept. A fetched command now has none where its neighbours' positions and times contradict it.

**Rejected.** The losers of the election still have the rows, and could offer them to the leader. That needs a new request between replicas, helps no single gateway, and leaves a time in which clients see no position.

**Tests.** `fetched_commands_keep_their_positions_and_their_order_in_the_history`, `fetched_command_has_no_position_above_one_that_was_accepted_during_the_gap`.

**Cost.** About 3 bytes in each signed command, and one more index. A fetched command still loses its position if a command was accepted during the gap with the same or a lower one, or if it had waited for over 100 ms while a later request was accepted.

## The check at a start

The same report notes that a start serves before its check of the journal has ended, which takes 25 s for a million commands. Until it ends:

- A start after a damaged write-ahead log waits for the whole check.
- Every start first compares the newest 10,000 chain records with their rows, which is the case that [released cargo twice](012-stale-row-executes-twice.md).
- Every row that is read has its checksum verified, and an ID is absent only if two indexes lack it.
- A client's search of the history or the events, and the replay of a resumed stream, compare the rows of each index that they use with a scan of the table. A difference is damage: the request gets 503,
  and the journal is rebuilt. Before, a damaged index hid a row until the check found it.

**Tests.** `flipped_bit_in_an_index_fails_a_verified_search_or_changes_no_result`, and the script `search_before_check_ends`.

**Cost.** During that check, each such request reads a whole table. Four run at once, and a further one gets 429 after 1 s. They have their own permits, so no command waits for them.

**Still open.** An index that is damaged while the gateway runs can hide a row from a search until the next daily check (`search_before_check_ends --while-running`). The MAVLink adapter's own searches
also rely on the indexes during the start's check, since a fuel cut can't wait for a scan.

**Failed attempt: a scan for every search.** `measure_requests_with_a_million_commands` ran that variant, in the dev profile on shared cores. The medians of its searches were 0.14 to 2.5 s, and the slowest took 3.1 s, past
the clients' timeout of 3 s. A fleet of 400 stores a million commands in 33 hours and deletes none, so searches of an intact journal would fail for good within days. The adapter searches before each fuel cut.

A bounded check of the entries next to a search's range would find a flipped key, but not a page that has lost a write: that page is a valid index of fewer rows.

Two other fixes need a new format of the journal, and were not built:

- A second copy of each of the ten indexes keeps searches bounded. It needs a new version of the journal, and nearly doubles the pages that a commit writes.
- SQLite offers a checksum on each page as a C extension that the bundled source lacks. A VFS of our own needs `unsafe` code and a new page format.
