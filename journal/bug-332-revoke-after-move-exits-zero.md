# Bug 332: revoke after move exits zero

**Found by** a model that tested the operator's tools. This bug is **open**, and has a fix left to try. Script: `revoke_after_move_exits_zero`.

**How it shows.** `token revoke` runs after `move-data`, on a replica that has not started. It exits with 0, and the token still commands.

**Cause,** by reading. `move-data` doesn't mark the file as replicated.
