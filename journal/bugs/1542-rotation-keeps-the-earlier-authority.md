# Bug 1542: `rotate-keys` only finished an earlier rotation

**Found by** a tester. A rotation had been cancelled in its first step. A later rotation of the authority exited with 0, and a gateway with the old key file still released the cargo.

**Cause.** The goal was the next key epoch. The processes already had that epoch's keys, from the old authority.

**Fix.** The goal is the first epoch whose keys no process has got, so the change finishes the earlier rotation and then performs its own. A waiting rotation raises its goal in the same way when the hosts report a configuration that the journal had lost.

**Cost.** Three more steps in those cases, and one of the 255 epochs.

**Tests.** `system-tests/operations/test_cancelled_rotation.py`, and `rotation_that_a_stale_journal_has_planned_gives_unused_keys`.
