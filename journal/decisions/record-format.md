# The record's file format

## Problem

400 aircraft record about 240,000 events a second. Storing them counts toward CPU per aircraft-frame, several hosts'
records must be small enough to collect, and the checker must tell an explained gap from a damaged file.

## Options

| Option | Result |
|---|---|
| One file for each process | Not built. Each vote repeats the three samples, so separate files would store every value four times, in 12 times as many files. |
| JSON Lines | Built as the export: 10.7 GB for a simulated reference run (3.6 million aircraft-frames), or 2,985 bytes a frame. |
| MCAP | Built as the export. Its summary is at the end of the file, which a killed writer never reaches. |
| One series for each aircraft and host, with all processes in one zstd block | 810 MiB for the same run, or 236 bytes a frame. |

The last was chosen. Most of what remains is the samples' noise and the digests, which do not compress, so higher zstd
levels were not tried. Aircraft share nothing, so a series for each also makes `check` parallel with no coordination.

## Decisions within it

- **Gaps come from block numbers, not from markers.** A full disk can't take a marker. Each block carries its index, the
  count of blocks dropped before it and the first segment still kept, and the reader derives the cause.
- **No file stays open.** 1,200 aircraft would exceed a common descriptor limit, and a block is written only about once a
  second for each aircraft.
- **A side index in place of a block index.** Reading one aircraft's 180 s takes tens of milliseconds, so `explain` only
  has to find the aircraft of an ID. Copying `submitted` and `signed` entries to a small file does that: 0.22 s on the
  run above. It grew with the flight and could be lost, so version 2 [moved it into the blocks](record-coverage.md).
- **Hosts are aligned by the median frame offset of their first 64 blocks.** Merging by each event's own frame number
  would let one stepped or lying clock hold back its host's whole stream.

## Export

Writing one aircraft after another from parallel workers would buffer whole aircraft, which is not flat in the length of
the flight. 32 fixed lanes with 256 KiB batches peak at 70 MiB. Into a pipe, the run above took 20 s (development
build, 64 KiB pipe) and then 10.8 s (release build, 1 MiB pipe), both on a busy 32-core machine; the two changes were
not timed apart.

**Aligning a controller's host.** A host's frame time is estimated from the frames that its events name. A confirmation wakes no
controller, so it is read a frame later, and `explain` showed a lone standby's events 20 ms early. It now counts as the next frame, and a
sent output counts too.

## Exact rules and limits

- **`manifest.json`, `manifest.copy.json`.** Format version, kind of flight, law, lanes, hosts and placement, scenario and its conditions, the latest run's first segments, CPU totals, and a CRC-32. Either one is enough.
- **`aircraft-N/NNNNNNNN.segment`.** Blocks: a header with times and hashes of command IDs, and the zstd-compressed postcard entries of all of the aircraft's processes on this host, each with a CRC-32
- **`aircraft-N/NNNNNNNN.expired`, `.write-failed`.** Empty markers: the size bound deleted the segments up to this one; the latest write failed
- When the fleet, the law or the format changes, or no manifest is intact, `up` and `host` move the record to `DIR/earlier-records/N/`, or to `DIR/record/earlier-records/N/` if `DIR/record` is a mount point or a symbolic link. The commands read all of them as one flight, and name any that they leave out, such as one of more hosts.
- `--max-record-mib` bounds a host's records at 16 GiB by default, shared equally among its aircraft. The oldest eighth of a share is deleted first, and five eighths always remain. The records of aircraft that have left the host are deleted as the others need the space. After five minutes, the supervisor logs the measured retention.
- **400 aircraft with one lane, on one host.** 234 — 38 minutes
- **400 aircraft with three lanes, on 50 onboard hosts.** 153, on a channel's host — 8 hours
- The sizes are of format version 2: a simulated 10-hour flight, and 3 aircraft on 8 loopback hosts. `explain` reads an aircraft's record from its start, except for a command under `up` or `host`.
