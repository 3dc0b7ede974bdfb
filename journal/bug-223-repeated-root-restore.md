# Bug 223: a repeated `restore` by root leaves directories that the service can't use

**Found by** a model that tested the later fixes of the operator's tools. The first was killed on an empty disk; 3 of 3 runs. Nothing is
lost.

**Cause,** from reading. `runtime/src/files.rs` changes the owner after the fsyncs, and only of the directories that it has created.

**Open.** No fix was tried. Scripts: `repeated_root_restore_is_unreadable`.
