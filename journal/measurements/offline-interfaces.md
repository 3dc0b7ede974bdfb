# The offline interfaces

**Problem.** Nobody had timed the simulator, the record's readers, the end of a run and the backups side by side. A campaign of 5,000 seeds takes two core-hours, and the check between hosts had not run with 4,000 aircraft.

**Method.** Four pinned cores of a busy 32-core virtual machine, so wall times vary by up to 2x; prefer the CPU times. Builds are release builds without LTO, except where marked *dev*.
"Before" is 8fe79262. A cell has three runs in order, which alternated with the other columns'. Each release reads a record that its own simulator wrote, and b92710e's has fewer events.
The small record has 4 aircraft for 10 s, and the large one 400 for 15 s, of `scenarios/reference.toml`. The small journal has 40,000 commands (44 MB), and the large one 3.05 million (892 MB).

| Interface | Unit | b92710e | Before | After |
|---|---|---|---|---|
| `sim`, 16 drawn seeds, dev | CPU s | 16.9 (release; it draws other conditions) | 28.9; 29.8; 31.1 | 27.1; 27.5; 29.0 |
| `sim`, 400 aircraft for 5 s, dev | CPU s | 6.4 (release) | 10.6; 10.8; 11.2 | 9.9; 11.4; 10.1 |
| `check`, small | s | 0.02; 0.01; 0.01 | 0.02; 0.02; 0.02 | 0.03; 0.03; 0.02 |
| `check`, large | CPU s | 2.04; 1.94; 1.90 | 3.07; 2.86; 2.81 | 2.69; 2.29; 2.25 |
| `replay`, small | s | 0.01; 0.01; 0.02 | 0.02; 0.02; 0.03 | 0.02; 0.03; 0.02 |
| `replay`, large | CPU s | 2.05; 1.90; 1.92 | 2.86; 2.85; 2.81 | 2.93; 2.32; 2.28 |
| `export`, small | s | 0.04; 0.02; 0.02 | 0.03; 0.03; 0.02 | 0.04; 0.06; 0.02 |
| `export`, large | CPU s | 3.78; 3.90; 3.76 | 4.71; 4.70; 4.34 | 5.33; 3.86; 3.87 |
| `export --named-fields`, large | CPU s | no such option | 18.9; 14.3; 14.0 | 10.8; 9.3; 10.2 |
| `export --format mcap`, small | s | 0.13; 0.17; 0.16 | 0.14; 0.11; 0.10 | 0.11; 0.13; 0.08 |
| `export --format mcap`, large | CPU s | 34.7; 34.0; 34.3 | 24.1; 21.0; 20.6 | 21.3; 15.4; 15.5 |
| `run`, 50 aircraft: all but the start-up and the flight, once | s | 3.4 | 3.8 | 3.4, without the next row's change |
| `run`, 80 aircraft: from the end of the settling to the first signal, dev | s | | 0.30; 0.33; 0.31 | 0.06; 0.11; 0.13 |
| `backup`, small | s | | 1.02; 1.03; 1.17 | 1.10; 1.30; 0.93 |
| `backup`, large | s | | 3.5; 3.1; 3.0 | 3.3; 3.2; 3.4 |
| `backup --segment-directory`, large, first | s | | 3.9; 4.1; 4.1 | 3.7; 4.8; 4.4 |
| The same, next | s | | 1.4; 1.6; 1.7 | 1.9; 1.4; 1.4 |
| `restore`, small | s | | 1.34; 1.33; 1.18 | 0.99; 0.99; 1.02 |
| `restore`, large | s | | 9.1; 8.1; 11.3 | 7.1; 9.8; 7.4 |
| `restore --segment-directory`, large | s | | 5.5; 6.2; 6.1 | 1.9; 2.4; 2.5 |
| `--version`, mean of 100 | CPU ms | 2.5 | 2.6 | 2.8 |

The journals were generated in today's format, so b92710e has no figure for them. The limit of a backup or a restore is a plain copy with `fsync`, which took 1.0 to 2.0 s for the large one.

## The check between hosts

Each fetch of an aircraft's files carried both copies of its host's manifest, which has the whole fleet's placement. So the traffic grew with the square of the fleet, and a gateway's host took part in every aircraft's check.

`HOST_COUNT=N cargo test -p gerrow-testbed --lib measure_joint_verdict -- --ignored --nocapture` runs all hosts in one process, with one event for each aircraft and host. So it shows the overhead alone, summed over the hosts. These are dev builds.

| Aircraft, hosts | Before, MB sent | After | Before, CPU s | After |
|---|---|---|---|---|
| 200, 15 | 55 | 1.9 | 2.2 | 1.4 |
| 600, 45 | 531 | 7.2 | 12.7; 12.3; 12.8 | 5.6; 5.6; 5.8 |
| 1,200, 90 | 2,027 | 15 | 39.8 | 13.4 |
| 4,000, 300 | not run; 22,000 by the square law | 72 | not run | 146, on all cores |

A share now holds aircraft with the same hosts and fetches each manifest once, replies are compressed, and two equal copies of a manifest are parsed once. These were not timed separately.
Three more limits were found by reading the code, and were not seen to fail:

- A call was repeated only in the first 10 s after the flight. It now is until its host has been silent for 10 s. So a host that dies during the check delays it by up to about 20 s more.
- The listener's backlog was 128, with up to 1,200 callers at a gateway's host.
- The excerpts of a violation were fetched from one host after another.

The coordinator still waits at most 10 s for the others to take the verdict, and stores every host's manifests with the excerpts: about 200 MB for 300 hosts.

## The changes, and what each gains

| Change | Gain by itself |
|---|---|
| The simulator finds its next step in an array of integers and performs sends in place; sensor selection fills its arrays in place | 7% of a campaign |
| The reader merges a host's processes with a heap, keeps its zstd context, and moves each event less often; the checker compares a manifest once, not at each output | 12 to 20% of `check` |
| An exported line is split without being parsed again, and a digest is formatted on the stack | with the reader's gain, 30% of `--named-fields` and 25% of MCAP |
| A restore copies a segment directory with eight threads | 2.6x |
| A restore neither checksums nor syncs its intermediate copy, and deletes it before it extracts the segments | 20% of the small restore; within the noise for the large one |
| The end of a run reads the processes' memory on all cores | 0.2 s for 80 aircraft on four cores |

A backup keeps one thread, since it runs beside a gateway whose commands wait for the same disk.

**The results are identical.** For the seeds 9350000 to 9350199, the old and the new build gave the same bytes in the simulator's report, the checker's report, the named export and the MCAP file.
So did `check` and the three exports on the fixtures of versions 1, 3 and 4, on a real run of 14 hosts, on that run without one host, and on a copy with exchanged series and damaged files, which has 10,134 violations.

## Wrong guesses

- **That the dev profile is the simulator's problem.** Thin LTO, `opt-level = 3` and no incremental build gave 10%, for a build of 20 core-minutes. It was not adopted.
- **That the harness would give 15 to 20%.** It gave 7%. The profile is flat.
- **That the intermediate copy was most of a large restore.** Extracting the segments is: 3.7 of 8 s, of which 2.2 s are `fsync`.
- **That the checker is quadratic in missed frames or commands.** With 93% missed it took 0.06 s for 150 s and 0.26 s for 600 s. 17,975 commands of one aircraft took 0.7 s.

## What stands in the way

| Interface | Now | Limit | Cause |
|---|---|---|---|
| `sim` | 100 µs for an aircraft-frame of the reference scenario, with its start and recovery | about 15% of that is MACs, digests and signatures | 59% is the protocol and the law, 9% the checker, 8% the faults, 8% the harness and 7% the relays. No function but `memmove` (12%) and the MAC has over 3%. |
| `sim` with aircraft that share hosts | 3.75 GB and 3.7 of 4 cores for 2,000 aircraft on 150 hosts; 246 MB and 3.9 cores for 4,000 independent ones (both before) | | Each coupled aircraft has a thread, a checker and a record writer at once. |
| `check` | 7.6 µs for an aircraft-frame | about a fifth of that is decompression and the law | A quarter is `memmove`, since an event has the size of a vote. Boxing the vote would allocate on the frame path. One aircraft uses one core. |
| MCAP | 7.2 s for the large record | 3.9 s on four cores | The writer's thread takes a fifth of the CPU time. The `mcap` crate passes each field of a message to the multithreaded compressor, which locks a mutex each time. |
| `restore` with embedded segments | 7 to 10 s | 1 to 2 s | One thread copies the file, extracts and syncs each segment, and verifies the tables. Use `--segment-directory`. |
| The end of `run` | 1.5 s of settling and about 1 s to stop | | P5 needs the settling. With several hosts it lasts the time to live plus 5 s. |

Remembering signature checks would save about 3% of a campaign, and would put a mechanism that only tests use into the key ring. Remembering the law's step would hide a law that is not deterministic. Neither was built.
