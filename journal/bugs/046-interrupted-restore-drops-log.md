# A kill during `restore` separates the old journal from its log

**Found by** a model that tested the operator's tools.

**How it showed.** After a kill between two renames, the gateway started from the old journal's last checkpoint, and 10 of 10 commands lost their `position`.

**Cause.** `move_database` renamed the write-ahead log first, and the database last. A migration and a rebuild use it too.

**Fix.** The log gets its new name as a hard link, then the database is renamed, and then the log's old name is removed, with a sync of the directory
between the steps. Until the rename the old journal is whole; after it the start completes the restore. A start that finds a whole journal removes an
interrupted restore's file, which could otherwise have been installed months later.

**Test.** `interrupted_move_leaves_the_journal_with_its_log`.

**Cost.** The data directory's file system needs hard links.
