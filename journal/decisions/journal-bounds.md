# The write-ahead log's limit, and backups

## An open reader

One idle `sqlite3` shell inside a transaction made the write-ahead log pass 320 MiB in 30,000 commands, silently. SQLite can neither
reuse the log nor end the reader.

| Option | Result |
|---|---|
| Lock other processes out (`unix-excl`) | Not built. It ends all inspection with SQLite's tools, and a backup would have to pass through the gateway. |
| Move to a new file and leave the reader the old one | Not built. Every connection must switch at once, and commands wait for a copy of the journal. |
| Fail writes at 256 MiB | Not built. A forgotten shell would stop a single gateway's fuel cuts within an hour, with the disk nearly empty. The gateway's own check of a large journal could do the same. |
| Warn at 256 MiB; fail at 4 GiB or half of the free space | Chosen. |

The failure is that of a full disk, which would have come anyway. It comes while there is room for the checkpoint and the flight record,
names its cause, and ends by itself with the reader. With replicas, the other two go on.

## Backups

The documented `.backup` restarts at each commit of another process. On 200,000 commands it did not end within 30 s at under 20 commands a second.
`gerrow backup` uses `VACUUM INTO`, which reads one commit's state, and verifies the copy before it gives it its name. With 161 MiB under
that load it took 2.5 s, in one run of the dev profile.

A restored journal needs no mark, since no start trusts its disk. Its fleet ID is inside the file. `gerrow restore` compares that with the journal
that it replaces, and the start compares it with the key file.

## A sound disk that was blamed

A transaction that exceeds the cache overwrites its own frames, and SQLite corrects their checksums only at the commit (`iReCksum` in `wal.c`).
A replica that was killed while copying the journal therefore had invalid frames, and reported a damaged disk. An invalid frame now counts
only if a commit frame of the same log is at or after it, since otherwise nothing is lost.
