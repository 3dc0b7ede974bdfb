# A mix of old and new pages passed every check

**Found by** a model that tested the operator's procedures.

**How it showed.** As [bug 12](012-stale-row-executes-twice.md), but with no rebuild: cargo was released twice (`damaged_wal_passes_check_and_executes_twice`).

**Cause.** Each table matched its own indexes, and the check compared no table with another.

**Fix, test and cost.** Those of bug 12. The test's journal passes `integrity_check`.
