# `backup` writes to a stopped gateway's journal

**Found by** two models, which tested the operator's tools and the system's contracts.

**How it showed.** With one flipped byte in the write-ahead log, `backup` copied 10 of 20 commands, deleted the log and exited with 0. It failed on a
full or read-only disk.

**Cause.** It used a read-write connection. SQLite then creates `-wal` and `-shm`, and the last connection to close checkpoints and deletes the log.

**Fix.** If no gateway holds the directory's lock, `backup` checks the log's frames, and reads through a connection that creates no file. It fails for a
damaged log, and names it. That connection takes no lock, so the copy is repeated if either file has changed meanwhile. Holding the directory's lock would
have been simpler, but would keep a gateway from starting for as long as the copy takes. A running gateway's journal is opened read-only, with no
checkpoint on close. `restore` reads its input the same way, since a kept journal can have a log too.

**Tests.** `backup_of_a_stopped_gateway_changes_no_file_and_refuses_a_damaged_log` and `backup_of_a_closed_journal_creates_no_file_beside_it`.

**Cost.** A stopped gateway with a damaged log has no backup until it has started once.
