# A fleet of one machine waits for good after a move, a lost disk and a restore

**Found by** a model that tested the fixes of the operator's tools, in that for [changed layouts](039-changed-layout-starts-blank.md).

**How it showed.** The restored host waited for other hosts, of which there were none.

**Cause.** Only the lost directory knew that the change was complete.

**Fix.** A backup keeps that generation, and `restore` writes it into a directory that has none.
Since [bug 222](222-backup-from-before-move.md), any backup will do.

**It stayed open without a backup.** The host then has its fleet file, its key file and a blank directory. A new machine to which the data has yet to move has exactly
the same three, and starting there is [bug 39](039-changed-layout-starts-blank.md), which releases cargo twice. No rule on the host can tell them apart.
I considered having `move-data` note in the history that it has run, so that later keys permit a blank start. That still needs a step by the operator, and is
wrong if the output was never installed. So the operator says that the data is lost, with `move-data --allow-missing` on an empty directory, which the
host's message names. `single_host_waits_after_disk_loss --no-backup` shows the wait, and `--declared-lost` that this step ends it.

**Closed** by the [fixed base layout](../decisions/fixed-base-layout.md): no data is ever left to move, so no host waits.

**Test.** `test_only_host_of_a_changed_fleet_starts_after_the_loss_of_its_disk`.

**Cost.** None.
