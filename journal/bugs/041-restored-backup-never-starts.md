# A large restored backup never starts

**Found by** a model that tested the operator's tools.

**How it showed.** After the restore of 720,000 commands, the gateway exited every 6 s with `database is locked`.

**Cause.** `VACUUM INTO` writes a file in rollback-journal mode. The check at the start outlives its 1 s, and holds a shared lock. The switch to WAL mode
came after that, needs an exclusive lock, and failed after 5 s.

**Fix.** The start switches to WAL mode before it begins the check. Doing it in `restore` would have left out files that were restored by an earlier
release, or copied by hand.

**Test.** `restored_journal_opens_while_its_check_is_reading`.

**Cost.** None.
