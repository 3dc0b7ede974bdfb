# The restore of an old backup overwrites the kept `journal.sqlite.version-N`

**Found by** a model that tested the operator's procedures.

**Cause.** Each migration renamed the old file to the same name, so that of a restored backup replaced the complete journal from before the upgrade.

**Fix.** A later migration takes the next free name, such as `journal.sqlite.version-2.2`.

**Test.** `second_migration_keeps_the_old_file_of_the_first`.

**Cost.** None.
