# Bug 222: a single machine does not start on a backup from before its last move

**Found by** a model that tested the later fixes of the operator's tools. `restore` exited with 0; 3 of 3 runs. 829db40 flies, so the fix of
bug 39 caused it.

**Cause,** from reading. `restore` stores the backup's generation, which `supervisor/relocation.rs` ignores.

**Open.** No fix was tried. Scripts: `backup_from_before_move_never_starts`.
