# `restore` took a read error for a journal without a fleet

An independent test failed one system call of `gerrow restore` with `EIO`. It then installed another fleet's backup and exited with 0. Here 46 injected errors on the two files did that.

**Cause.** The fleet IDs were read with `.ok()`, since a restore must also replace a damaged journal. Passing on only I/O errors does not help: SQLite reports a read that fails with `EIO` as corruption.

**Fix.** A failure on the backup is an error. On the replaced journal it counts as damage only if every byte of the file and its log can be read, and the query then fails again. Otherwise the error says to move the file away.

An audit of the crate's discarded errors found the same mistake in five more places:

- `restore` dropped the unsent refusals of a version 1 journal, and missed that a backup needs `--segment-directory`.
- A start took an old journal for a current one, and so imported no tokens; or it took a journal for one without a fleet ID.
- A start took `EMFILE`, `ENFILE` and `ENOMEM` for damage, and rebuilt the journal.
- A rebuild took a segment for empty after any error. It now loses only the pages that give `EIO`, and fails on an error that says nothing about the contents. At first that included `EUCLEAN` of a corrupt inode, which an independent test showed to block the start (bug 945).

**Cost.** A restore over a damaged journal reads that once more. One with a bad sector on the way to its fleet ID must be moved by hand.

**Tests.** `test_restore_refuses_another_fleets_backup_after_any_read_error` and `rebuild_fails_rather_than_omit_a_segment_that_it_cannot_open`. The other places have no test of their own.
