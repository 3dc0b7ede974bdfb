# Controllers kept every command of commit 7151f6f in memory

**Found by** a model that tested the upgrades.

**How it showed.** After the upgrade and a restart, a controller used 40 MiB for 50,000 old commands and 119 MiB for 150,000. The same 50,000 take 5 MiB if this build has stored them.

**Cause.** A controller evicted only records of the hash chain, and those commands have no digest.

**Fix.** They are evicted like any other record once they have an outcome, and read from the disk. A controller appends the commands of [the actuators' old logs](137-upgrade-forgets-evicted-release.md) to its own, and no longer reads those
logs once its file has been rotated.

**Failed attempt.** Eviction alone left 40 MiB and added 2 s to each start, which verified the actuators' logs again. A command that only those logs held would also have been evicted without having reached the controller's disk.

**Tests.** `settled_commands_from_before_the_chains_are_evicted_and_read_from_the_disk`. The script `upgraded_history_stays_in_memory` now measures 15 MiB.

**Cost.** The first start after the upgrade still loads the whole old file, and keeps those 43 MiB until its next start.
