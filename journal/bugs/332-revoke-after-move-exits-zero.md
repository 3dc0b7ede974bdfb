# Bug 332: `token revoke` exited with 0 on a machine that had not run since `move-data`

**Found by** a model that tested the operator's tools. The other two replicas went on accepting the token.

**Cause.** `move-data` created the token file with the marker of a file that has had no replica.

**Fix.** It marks the file of each replicated gateway's machine as replicated, so `revoke` exits with 3 while that replica is down.

**Test.** `revocation_in_a_moved_file_is_confirmed_only_for_a_single_gateway`. Script: `revoke_after_move_exits_zero`.
