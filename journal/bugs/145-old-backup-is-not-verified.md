# `backup` and `restore` don't verify the rows of an older journal

**Found by** a model that tested the operator's procedures.

**How it showed.** Both exited with 0 for a journal of version 2 with a wrong row checksum, and `restore` replaced the intact journal by it.

**Cause.** For an earlier version they checked only the pages, and left the rows to the migration.

**Fix.** They read every row with the migration's reader.

**Test.** `old_journal_with_a_wrong_checksum_is_neither_backed_up_nor_restored`.

**Cost.** The rows of an older journal are in memory during the check, as during its migration.
