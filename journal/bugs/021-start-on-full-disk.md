# A gateway that started on a full disk served nothing

**Found by** a model that tested the gateway.

**How it showed.** The gateway exited each second with "disk I/O error", and refused every connection (`full_disk_start_serves_nothing`).

**Cause.** SQLite could not create its `-shm` file. Behind that was a second obstacle: reads and statuses waited for a leader, which needs a commit in its term.

**Fix.** A single gateway that can't create that file keeps the log's index in memory. That locks other processes out, `gerrow backup` included, so it restarts once the disk has space.

If a write fails before the first commit, the gateway leads a term in which nothing commits. To the aircraft that is a gateway on a stale disk, and it shows their statuses. It answers with the rows that
are final, and with the history. Its Raft log may hold entries that it can't apply, so it calls no ID absent or open, and answers 503 there.

| Option | Why not |
|---|---|
| Keep `-shm` across a stop | SQLite truncates it at each start, and the recorder can take the freed space. |
| A reserve file | It serves one start, and other writers take it as well. |

**Test.** `gateway_that_starts_on_a_full_disk_serves_reads_and_later_takes_commands`.

**Cost.** One more restart when the disk recovers. Until then a backup needs a stopped gateway.
