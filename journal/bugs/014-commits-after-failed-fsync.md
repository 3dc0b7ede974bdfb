# Commits after a failed fsync were not durable

**Found by** a model that tested the product's use of the kernel and its libraries.

**How it showed.** A thin-provisioned disk had no space for 2 s. Commands that were acknowledged after its recovery were gone after a remount (`commits_after_failed_fsync_not_durable`).
Under load the database was malformed, and up to a fifth of the rows were lost (`failed_checkpoint_corrupts_journal`).

**Cause.** Linux marks the pages of a failed fsync as clean, and the next fsync succeeds. SQLite repeats only what failed, which left two holes:

- The frames of the earlier unsynced commits. One invalid frame ends the log, with every later commit.
- The pages that an incomplete checkpoint pass had copied. `walCheckpoint` advances `nBackfill` without an fsync then, and never copies them again. The error of the later pass was discarded.

**Fix.** The log holds both. After any I/O error of a transaction or a checkpoint, the writer reads every committed frame, verifies its checksum, writes it again and syncs. It then
writes the copied pages into the database and syncs that. Until both have succeeded, no transaction or checkpoint starts, and a stop leaves the log in place. Each start does the same,
since the page cache hides a predecessor's holes. A replica does it before it joins, because it acknowledges the entries that it finds.

SQLite's automatic checkpoint discards its errors, so the writer now runs that one itself. If the kernel has evicted a frame before it is written again, its checksum fails, and the journal
is rebuilt from the log's valid prefix. That has every synced Raft entry, which the rebuild [applies](012-stale-row-executes-twice.md).

| Option | Why not |
|---|---|
| Exit, and let the next start recover | The start needs the same rewrite, and reads would stop during each retry. |
| `VACUUM INTO` a new file | It needs the journal's size in free space on a disk that has just been full, and every reader must reopen. |
| A `TRUNCATE` checkpoint | It skips the pages below `nBackfill`, and waits for readers. |

**Tests.** `crates/gateway/src/journal/checkpoint/tests.rs`. They stand in for the kernel, so the scripts are the evidence for real disks, with `failed_fsync_on_all_replicas` for three replicas.

**Cost.** Nothing while the disk works. Each start and each retry after an I/O error writes the log again, typically about 4 MB.
