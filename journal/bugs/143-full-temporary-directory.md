# A full temporary directory stopped a rebuild

**Found by** a model that tested the operator's procedures.

**How it showed.** With 40,000 commands and a full `TMPDIR`, the gateway exited at each start, and blamed the journal's disk (`full_temporary_directory_blocks_rebuild`).

**Cause.** SQLite sorts a new index in temporary files. A migration and a download create their indexes in the same way.

**Fix.** The gateway's temporary files go to its data directory. A rebuild needs none any more, since it inserts into the indexes. Sorting in memory would have grown with the journal.

**Test.** The script, since it needs a full file system.

**Cost.** A migration or a download briefly needs space for one more index in the data directory.
