# Bug 390: a late replica did not restore an acknowledged effect

**Found by** the seeded test `p2_late_replicas_add_each_effect_once…`, which a model wrote for bug 371. It was shown in virtual time only.

**How it showed.** One replica had synced an effect's outcome, and another held it only as prepared. The airframe lost its disk, and started while the first was down. When that returned, an acknowledged fuel cut stayed
undone. So did a release, if another had executed meanwhile.

**Cause.** A start without proof gives up a prepared effect. To keep its status `unknown`, the device counted it as evicted, and a merge skips evicted executions, since those are in the levels already.
A merge also skipped an execution that was still unconfirmed, which restarted physics then failed.

**Fix.** The execution stays in the list, with an unknown outcome. A merge takes every outcome that the copy lacks, whether its own entry is absent, unknown or unconfirmed.

**Test.** `p2_late_replica_restores_an_acknowledged_effect_that_the_other_copies_hold_as_unconfirmed`.

**Cost.** Such an entry is one of the device's 64 executions. It is part of version 6 of the checkpoint.
