# Overlapping searches grew the write-ahead log until the disk was full

An independent test repeated a history search from several clients while commands flowed. With six clients and a 640 MiB disk, the log reached 585 MiB after 5,700 commands, and commands got 503.

**Cause.** SQLite reuses the log only at a moment when no reader is on it. Short readers that overlap let each checkpoint copy every page, so the log never counted as held, and no limit applied.

**Fix.** From 64 MiB on, or a quarter of the free space, the writer pauses after a checkpoint until the running reads have ended, for at most 150 ms. Reads that begin meanwhile use the database alone. It does not wait again for a reader that
has outlasted one pause. After such a timeout the limit of half the free space applies, whatever the log's size. The writer polls, since SQLite's own wait is for one read lock at a time.

The same load now peaks at 98 MiB over 8,000 commands, all with status 200. The slowest submission took 47 ms, against 42 ms before.

**Cost.** That pause. Searches that each take over 150 ms, as on a very slow disk, can still grow the log to the limit, where a write waits for them for up to 5 s.

**Tests.** `log_is_reused_beside_overlapping_readers` and `writer_waits_for_a_long_reader_only_once`.
