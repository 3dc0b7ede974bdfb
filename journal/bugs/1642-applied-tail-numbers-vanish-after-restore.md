# Bug 1642: tail numbers that were applied after a restore vanish

**Found by** a tester, who tried to break the fix of bug 974, which caused it.

**Trigger.** A backup lacks two changes that removed a tail number. After its restore, `gerrow apply` completes before the hosts answer.

**Effect.** Once they answer, every tail number gets 404 until the next `gerrow apply`. Numbers work.

**Cause.** `adopt_revocations` compares only counts, which don't show that the tail numbers were applied after the restore.

**Fix.** `gerrow apply` stores the journal's epoch, and each count that it raises exceeds that. A count from an earlier epoch therefore drops no applied tail number.

**Test.** `system-tests/operations/test_revoked_tail_numbers.py`.
