# Which fleet stored data belongs to

**Problem.** A replacement machine held another fleet's data directory. Its replica authenticated with this fleet's keys, the
group merged its journal, and `release-cargo` under an ID of the other fleet answered `executed` with no effect. Nothing stored
named a fleet, and nothing checks the signatures of what a process reads from its own disk.

To a host, "another fleet's disk" and "my disk, with a new secret" look the same. Only something that reaches it with the keys can
tell them apart.

| Where the ID comes from | Result |
|---|---|
| A hash of the fleet file | Not built: the two fleets of the reproduction have identical files, and a change of hosts changes it. |
| The secret alone | Not built: a new secret would lock a fleet out of its own data. |
| A key in the fleet file | Not built: an optional key protects no default set-up, a required one breaks every file, and a copied file copies it. |
| The replicas' majority | Not built: a single gateway and the onboard logs have none. |
| Derived from the first secret, kept beside the fleet file, and copied into the key files | Chosen. Until the secret changes, it also restores a lost ID file. |

| Where it is stored | Result |
|---|---|
| In every file | Not built: a new version of each format, and a process that refuses its file can only restart forever. |
| `data/fleet.id`, checked by the supervisor | Chosen. It covers the logs, the devices' memory, the checkpoint, the telemetry and the record, before any process starts. |
| Also in the journal | Chosen, since the journal, with its events, is the one file that operators back up and restore alone. It is a second row of `replica_state`, so the schema is unchanged. As a replicated value it would make a new journal look used. |
| Also in the replicas' handshake | Not built: a replica checks its journal before it connects, and the handshake already proves the secret. It would part replicas whose key files differ only in their version. |

**Data or keys without an ID** are judged by the signatures of the stored commands: one of the newest 100 must verify, in the
controllers' and discrete actuators' logs and in each journal. No other fleet can produce one. Requiring all would refuse a fleet's
own journal after any earlier change of its secret, and cost 45 s for a million commands at 45 µs each. Key files of versions 1
and 2 hold no value that all hosts share, so with them the signatures decide at every start.

**The check writes nothing.** A read-only SQLite connection creates `-wal` and writes `-shm`, and `immutable=1` ignores the
write-ahead log, which after a crash may hold every command. Where that log exists, the check uses `unix-none` with exclusive
locking, which keeps the log's index in memory. It precedes the migration and the rebuild, since both copy rows.

**Limits.** Data without an ID and without a signed command is adopted, since nothing identifies it; that includes an airframe
host's. Single files other than the journal that are copied into a directory are not detected. `--adopt-data` exits after its
work, so that it can't stay in a service's command line and disable the check.
