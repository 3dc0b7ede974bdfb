# Bug 428: `move-data` dropped a single gateway's current operators

**Found by** a model that tested the fix of bug 424, which caused it.

**How it showed.** A single gateway moved from machine A to B and back. A backup from before both moves was restored on A, and the gateway moved to C, where its operator got 401.

**Cause.** `has_left_gateway` took the restored backup's layout for that of the host's last start, so the current token file seemed to predate the move to B.

**Fix.** The [token file's own record](../decisions/token-file-ownership.md) names the layout of its last use. `move-data` reads it from the source, and `restore` copies it into the directory's marker,
for those who still copy only `data/` and `tokens.json`. Exempting restored directories would have revived bug 424 for them.

**Tests.** `move_after_a_restore_judges_the_token_file_by_its_own_last_use`, and for the opposite case `move_takes_no_operator_from_a_replica_that_has_not_run_its_gateway`.
Script: `move_after_restore_drops_current_operators`.

**Cost.** Earlier releases recorded no layout, so the fix applies once the gateway has started on this one.
