# Bug 223: a repeated `restore` by root leaves directories that the service can't use

**Found by** a model that tested the later fixes of the operator's tools. The first was killed on an empty disk; 3 of 3 runs. Nothing is
lost.

**Cause.** `create_inherited_directory` changed the owner after the fsyncs, and only of the directories that it had created. A repetition took those
that the killed run had left for ones that root should own.

**Fix.** Each directory is created under another name, gets its owner, and is then renamed. Repairing every root-owned directory below the data directory
would also change those that an operator has given to root.

**Test.** The script `repeated_root_restore_is_unreadable`. It needs root and a kill inside the call, so there is no unit test.

**Cost.** One more fsync for each directory that root creates.
