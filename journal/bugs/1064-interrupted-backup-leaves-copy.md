# An interrupted backup left a hidden copy

An independent test sent SIGTERM to `gerrow backup`. Its temporary file, as large as the journal, stayed for good.

**Cause.** Only a restore removed temporary files, since it locks its directory.

**Fix.** A copy has a prefix of its own, and is locked while it is written. A backup first deletes the unlocked ones in its output directory. That also covers SIGKILL and a power cut.

**Cost.** None. The copy stays until the next backup.

**Test.** `backup_removes_the_copy_of_an_interrupted_backup_and_not_that_of_a_running_one`.
