# Damage in the gateway's journal

**Problem.** One flipped bit made the gateway sign 875 m for a stored 3,500 m. SQLite has no checksums in its database file.

| Option | Result |
|---|---|
| SQLite's `cksumvfs` | Not built: it covers every page, but is a C extension outside the bundled source, and needs `unsafe`. |
| A hash of the file, written at each stop | Not built: there is none after a crash. |
| A checksum in each row | Covers no index, and a damaged index makes a known ID look new. |
| That, a second index for each absent ID, and a check of the whole file | Chosen. |

The check compares the schema, each row's checksum and its indexed columns, and then runs `integrity_check`. For a million
commands it took 14.8 s in the dev profile, so a start waits only 1 s for it. In the rest of that time, a damaged index other
than the IDs' can go unnoticed. A test flips a bit in every header byte and in every 61st byte after it: each flip is detected,
or changes no command that is read back. The version is stored twice, since a flipped one looked like a newer format.

**Repair.** An empty journal would cost a single gateway its operators' names and its superseded setpoints for one bit. So
the intact rows go into a new file, as in the migration from version 1. That file gets a log position below any group's, and
`complete_through` 0. The existing paths then fill it: a copy from the leader, or the import from the aircraft. Damage that a
running gateway finds takes the same path through a restart. A rebuild holds all rows in memory.

**The write-ahead log.** SQLite takes a damaged frame for the log's end without a message, and then overwrites it. The gateway therefore
checks the frames before SQLite opens the file. A reused log normally ends in frames of an earlier salt, so damage is a frame that has
only one of the current salt and a valid checksum. A frame that a crash tore looks the same, and is reported too.

**Not covered.** A log that is cut exactly between two frames looks like a stale disk. A version 1 row has no checksum, so the migration finds only rows that don't decode.

## Two salvages with one log position

**Problem.** In the promise check's `overlapping` campaign, a setpoint executed again 224 s after its acknowledgement, with no gap shown. All three journals had been damaged at once. One lost
that command's row, and rightly listed its record as missing. But a rebuilt journal's log position came from its last event ID alone, so Raft took it for a copy of the leader's, which had the
row. The leader's chain state replaced its own. When it led five seconds later, the others copied it, with the hole and without the gap. Four earlier runs of the campaign had not shown it.

**Choice.** The position's index now has the row count and 32 random bits, so a follower always copies the leader's salvage, and the fuller one is preferred. A hash of the rows would spare
identical salvages the copy, which is not worth a second pass. The Raft simulator has no damaged disks, and the flight simulator has one journal for all three replicas, so neither could find it.

## Exact rules and limits

- Each page and each row has a checksum, which every read verifies. Open the file read-only in other SQLite programs, whose writes look like damage. The database is checked at each start and once a day, in short transactions that block no write. A start waits for that for 1 s, and for the check of the newest 10,000 chain records against their commands. Each block of a segment has a checksum too. The check looks at every segment's size, and reads a different GiB of them each day.
- **a damaged or missing segment.** The gateway names it, keeps it as `NAME.damaged-N`, and restarts with its intact blocks, as after damage to the database. A replica copies only the files that it lacks from the leader.
- **a damaged or incomplete write-ahead log.** The gateway names it, keeps a copy as `journal.sqlite-wal.damaged-N`, waits for the whole check, and starts from the commits before the damage, as on a stale disk.
- **full disk or write error.** A single gateway answers new commands with 503, and reads go on. Changes wait in memory, and are retried every 250 ms, together with all that a failed fsync may have dropped. A submission whose own commit failed has an unknown result: it is cancelled if the disk recovers first, and can execute after a restart. A replica answers 503, and the other two go on.
- **a start on a full disk.** A single gateway shows the statuses, the history and each command with an outcome, and answers 503 for any other ID. Until the disk has space it may lock out `gerrow backup`, and then it restarts.
