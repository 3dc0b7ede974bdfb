# A fleet of one machine waits for good after a move, a lost disk and a restore

**Found by** a model that tested the fixes of the operator's tools, in that for [changed layouts](bug-039-changed-layout-starts-blank.md).

**How it showed.** The restored host waited for other hosts, of which there were none.

**Cause.** Only the lost directory knew that the change was complete.

**Fix.** A backup keeps that generation, and `restore` writes it into a directory that has none. Without a backup, nothing tells such a host from one
whose data has yet to move, and its message says how to start anew.

**Test.** `only_host_starts_on_a_backup_from_after_its_move`, and the script `single_host_waits_after_disk_loss`.

**Cost.** None.
