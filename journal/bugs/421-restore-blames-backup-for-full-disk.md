# Bug 421: `restore` on a full disk called an intact backup damaged

**Found by** a model that tested the operator's tools, as a lead. The message was "the file is not an intact journal: database or disk is full".

**Cause.** One context covered reading the backup, writing its copy and verifying that. `backup` did the same with "the journal is damaged".

**Fix.** Neither is added to the error of a system call. SQLite can still report a failed read as a malformed file.

**Test.** `full_disk_is_not_reported_as_a_damaged_backup_or_journal`. Script: `tool_ignores_io_error --restore`.
