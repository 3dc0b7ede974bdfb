# One gateway with 4,000 aircraft

Commit 4e9d5da3, the release build, with three replicas, the mocked aircraft and the clients on one virtual machine with 32 cores and one disk. These are all three runs of:

```sh
benchmarks/gateway_scale.py target/release 4000 idle burst queues consoles sustained overload failover --duration-s 5
```

Every reply was checked. The aircraft executed exactly the acknowledged commands (58,211; 68,033; 72,140), no admitted command was refused, and no aircraft had an alert after any case.
The machine's host withheld 3.5%, 0.5% and 0.2% of the CPU time. "One thread" is the code before the workers, from [earlier series](../decisions/gateway-throughput.md) on other machines of this kind.

| Case | One thread | Three runs | Target | Met |
|---|---|---|---|---|
| Sustained, commands a second | 753 to 1,491 | 3,778; 3,658; 4,222 | 12,200 | no |
| The same with 16,200 offered | | 2,735; 3,441; 3,583 | no lower | no |
| One command for each, s | 2.5 to 2.8 | 1.21; 1.00; 0.95 | 1 | in one run |
| 60 commands for each of 64, s | 2.7 to 3.6 | 1.35; 1.28; 1.27 | 2 | yes |
| p99 at 83 a second with 50 consoles, ms | 38 to 193 | 33; 33; 33 | 45 | yes |
| To those consoles, MB/s | 0.93 | 0.95; 0.94; 0.94 | 5 | yes |
| p99 when the leader dies at 1,000 a second, s | 5.8 to 9.2 | 1.02; 1.07; 1.04 | 1 | no |
| Idle leader, cores | 0.9 to 1.0 | 1.69; 1.68; 1.69 | 0.3 | no, and worse |
| Stored for a command in a segment, B | | about 240 to 260 | 400 | yes |
| Written for a command, kB: burst; sustained; at 83 a second | ; 52 to 66; 149 | 10; 32 to 33; 144 to 145 | 16 | only in a burst |

- The target rate is twice etcd's. Its 12,093 and 12,392 writes a second were measured earlier, on another machine of this kind. This one had no etcd.
- Under overload, 54 to 70% of the commands got 429, and the others took 6.8 to 7.4 s in the median and up to 9.8 s. The socket dropped 1,104 datagrams in one such run, and none in any other case that counts them.
- The cases last 5 s, and each run sealed one segment. Minutes of sustained load were not measured.
- An earlier series fell from 4,000 to about 2,300 commands a second, and its failover's p99 rose to 1.8 to 4.0 s, while the host withheld a fifth of the CPU time.

## The missed targets

[The decision](../decisions/gateway-throughput.md#where-the-time-went) has the profile and the driver's phases.

| Target | Roofline | Where it goes | Next step |
|---|---|---|---|
| The rate, the burst | 70 µs of Ed25519 is 14,000 a second on each core. The journal's thread takes 130 µs, so 7,500 a second. | The driver's turn: 44% on its own thread, and 54% in the shared phases, in which under 4 of the 11 workers are busy on average. Whether they wait for their wake-up or for `malloc` was not found. | Workers that own their aircraft and never join the driver. Past 7,500, fewer indexes. |
| Overload | The sustained rate. | Not profiled. By inference, the driver's work for each refused and each queued request. | Refuse on the replica that receives the request. |
| Failover | The election takes 250 to 350 ms, and a command 20 ms. | Reading the journal takes 140 to 190 ms. Connecting to the fleet then fills the driver for over a second, with turns of about 50 ms, of which a command needs six. | Connect to the idle aircraft only as the turns stay short. |
| Idle | 20,000 packets a second cost 0.03 cores to receive. | They hold 140,000 heartbeats, each authenticated and decoded, and 10,000 statuses a second are built and replicated. The driver takes 0.55 cores, the replication 0.19, and the workers 0.8, with their wake-ups. | Fewer heartbeats on a healthy link. That changes every silence timeout, and was not attempted. |
| Written bytes | The row and its log entries, about 2 kB. | Each command changes about 7 random pages of indexes, and a commit of one command about 16 pages. | Keep applied rows in memory, and write them in bulk. |

## 30 million commands

`SEALED_COMMAND_COUNT=30000000 cargo test --release -p gerrow-journal --lib -- --ignored --nocapture measure_journal_with`, without LTO, on the same machine with a warm page cache.
It generates segments for 4,000 aircraft and 40,000 unsealed rows, and calls the journal directly, without a gateway or a network. The run with a million overlapped a build.

| | 1 million | 30 million |
|---|---|---|
| Bytes for a command | 286 | 307 |
| Start, s | 1.28; 1.28; 1.29 | 1.33; 1.33; 1.36 |
| Daily check, s | 1.25; 1.26; 1.26 | 1.54; 1.63; 1.53 |
| First backup, and the next two, s | 2.5; 1.06; 1.09 | 39.0; 1.03; 1.08 |
| Look-up of a new ID, µs | 32; 31; 31 | 51; 60; 51 |
| Look-up of an old ID, from the oldest on, µs | 190; 201; 280 | 219; 196; 203 |
| Search for the oldest ID through all pages, ms | 20; 18; 14 | 431; 399; 408 |
| An empty replica's download, s | 1.22; 1.05; 1.14 | 10.7; 13.6; 12.8 |
| A plain copy of the files with fsync, s | 0.43; 0.27; 0.24 | 8.9; 9.4; 9.3 |
| Rebuild after damage, once | 29 s | stopped unfinished after 320 s |

The start, the check and the next backup don't grow with the history, and the download has 69 to 84% of a plain copy's rate. A rebuild decodes every segment, so a replica with a damaged journal is away for minutes (bug 750).

## Fuzzing

The target `ground_link` ran once: 871,671 inputs of up to 1,270 bytes in 5 minutes, from an empty corpus, with debug assertions and no sanitizer. It found nothing, and its coverage was still growing.
