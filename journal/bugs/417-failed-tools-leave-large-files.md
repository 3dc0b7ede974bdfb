# Bug 417: a failed rebuild and an interrupted `restore` left large files

**Found by** a model that tested the operator's tools. The rebuild's file took all the free space that the record and the logs share with the journal.

**Cause.** `build_file` kept `journal.sqlite.partial` after an error, and no later `restore` knew a killed one's temporary name.

**Fix.** A failed rebuild or migration deletes its file, and `restore` deletes the temporary copies in the gateway's directory.

**Test.** `failed_build_and_repeated_restore_leave_no_temporary_file`. Script: `failed_tools_leave_large_files`.

**Cost.** Each further attempt of a rebuild still takes the free space while it runs.
