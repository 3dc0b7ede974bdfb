# Bug 1640: a stale disk returns a tail number that a restart removed

**Found by** a tester, who tried to break the fix of bug 974.

**Trigger.** Two tail numbers are swapped by a restart of a single gateway with the edited fleet file, and `gerrow apply`. Later it starts on an earlier snapshot, with the equally old file.

**Effect.** A cargo release by tail number executes on the former aircraft.

**Cause.** `compare_tail_numbers` drops the tail numbers without raising `tail_number_removal_count`. The later change removes none, so no host gets a revocation.

**Fix.** The inventory notes that a start has dropped a tail number, and the next `gerrow apply` counts that as a removal.

**Test.** `system-tests/operations/test_revoked_tail_numbers.py`.
