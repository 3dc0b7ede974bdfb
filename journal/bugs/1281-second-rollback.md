# Bug 1281: a second rollback installs the withdrawn release

**Found by** an independent test: after `deploy A`, `deploy B` and `rollback B`, `rollback A` installed B and exited with 0. It did the same after B had failed.

**Cause.** A configuration has two releases, and a rollback swaps them. The other one was always taken for the predecessor.

**Fix.** The configuration says whether the two are swapped. A rollback of the earlier one is then refused, and names `gerrow deploy`.

**Cost.** One flag in the signed configuration. `rollback A` is also refused after `deploy A`, `deploy B`, `deploy A`.

**Test.** `rollback_installs_no_release_that_was_withdrawn_or_has_failed`.
