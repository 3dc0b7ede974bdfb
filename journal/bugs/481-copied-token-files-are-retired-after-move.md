# Bug 481: a lost machine's copied token files were retired on its replacement

**Found by** a model that tested the [new rule for token files](../decisions/token-file-ownership.md). The fix of [bug 470](470-move-leaves-stale-token-file.md) had caused it. The operator got 401.

**Cause.** After `move-data --allow-missing`, a file was valid only if it was from a gateway that this very host had run.

**Fix.** A host that has run no gateway in any layout accepts the file of any gateway that its own succeeds.

**Test.** `token_files_that_are_copied_to_a_new_host_after_a_move_keep_their_operators`. Script: `copied_token_files_are_retired_after_move`.
