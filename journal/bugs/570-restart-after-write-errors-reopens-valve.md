# Bug 570: a restart after write errors of the airframe's disk reopened a cut valve

**Found by** a model that tested the operator's procedures.

**How it showed.** One host ran the aircraft, and its airframe's directory was read-only. A fuel cut reached external physics without `applied_effects`, and its outcome waited for the disk. After SIGTERM, a repair and a start,
the valve opened with no command, and the cut stayed `unknown`.

**Cause.** Only the copy in `/dev/shm` had the effect, and two rules assumed a working disk. The stop removed that copy without checking the result of the final write. A start ignored it if it was over 64 steps ahead of the disk,
as after a restore. The tester named only the second rule, which also covers a kill during a disk stall.

**Fix.** The copy is removed only once the final checkpoint is synced. It also holds the last synced step, and continues any disk that has that step. The invariant: without a reboot, a disk that has lost no synced write starts from the last checkpoint.
A start can only lower that step, since the file that it reads may be in the page cache alone.

**Rejected.** Removing the limit of 64 steps is shorter. A copy that a kill has left behind would then override the restore of any older backup, and be taken as proof.

**Tests.** `p2_restart_after_write_errors_keeps_the_valve…` fails without the fix. `p2_replica_continues_a_disk_of_any_age…` has the bounds, and `file_of_an_earlier_release_keeps_its_checkpoint` the upgrade. Script: `restart_after_write_errors_reopens_valve`.

**Cost.** The copy is 8 bytes longer. Commit 70308360 erases a file of that length, so a rollback after a kill starts without proof. A reboot before the repair still loses the effect, as in [bug 293](293-power-cut-reverses-effect.md).
