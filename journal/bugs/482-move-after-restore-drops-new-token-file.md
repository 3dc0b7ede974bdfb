# Bug 482: `move-data` dropped a token file that was created after a restore

**Found by** a model that tested the [new rule for token files](../decisions/token-file-ownership.md). The fix of [bug 428](428-move-after-restore-drops-current-operators.md) had caused it. The operator got 401.

**Cause.** `restore` had noted that the file was another fleet's, and that note outlived the file.

**Fix.** The note can only speak for a file. Against it counts only the record beside it, which is deleted with it.

**Test.** `move_takes_a_token_file_that_was_replaced_after_a_restore`. Script: `move_after_restore_drops_new_token_file`.

**Cost.** `move-data` recognizes another fleet's file only if its sources include `tokens.json*`, as in the manual.
