# Controllers keep every command of commit 7151f6f in memory

**Found by** a model that tested the upgrades.

**How it showed.** After the upgrade and a restart, a controller used 40 MiB for 50,000 old commands and 119 MiB for 150,000. The same 50,000 take 5 MiB if this build has stored them.

**Cause.** A controller evicts only records of the hash chain, and those commands have no digest. Their number does not grow after the upgrade.

**Still open.** No fix was attempted. It loses no data and gives no wrong answer.

**Test.** The script `upgraded_history_stays_in_memory`, an expected failure.
