# Bug 411: `keygen` forgot a layout that had flown

**Found by** a model that tested the operator's tools. The only machine was replaced, and the key directory was used again. The new machine started blank, and a retry released cargo twice.

**Cause.** A layout whose key files are all unread counts as never flown. `keygen` compared only their number, and so took a later run's files for that layout's.

**Fix.** The files must have that layout's hosts' names, and a directory to which a second run has written proves nothing. That also covers new keys for the same hosts.

**Test.** `layout_counts_once_its_key_directory_was_used_again`. Script: `reused_key_directory_executes_again`.

**Cost.** A fleet that has not flown, has reused its key directory and then replaces every machine needs `move-data --allow-missing`.
