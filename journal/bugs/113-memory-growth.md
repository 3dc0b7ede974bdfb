# Memory that grows with the history

**Found by** a model that read the project's journal and limits. No run had shown it.

**How it would show.** A rebuild and a migration held every row of the journal in memory, and the journal is never shortened. Since this release migrates every journal, a large one could have failed its upgrade.
Each controller also holds every non-repeatable command of its aircraft in memory, and reads them all at a start.

**Fix, for the gateway.** A rebuild copies one row at a time, and a migration 2,048. For a million commands on a busy machine, in the dev profile, they took 45 s and 49 MiB, and 42 s and 63 MiB
(`measure_check_and_copy_of_a_million_commands`). The whole check took 25 s in that run. The memory before the change was not measured.

**Tests.** `migration_of_several_chunks_keeps_every_command_in_order`, and the tests of damaged files. The bound itself has only the measurement.

**Fix, for the controllers.** 2,000 commands added 1.2 MiB to a controller (`controller_memory_grows`). Its log is one of the three memories that exactly-once relies on, so no record can be dropped. Old ones now
[stay on the disk](103-record-missed-by-both-controllers.md#old-setpoints), and the memory has each chain's newest 512. The reader's index takes 8 bytes for each entry that a search has passed, and is dropped 30 s after the last search.
Non-repeatable commands that stay `unknown` remain in memory.

**Not reproduced: the stalls.** The same item lists commit stalls and closed connections on overloaded machines, from earlier campaigns whose logs are gone. They were not reproduced, and their causes are unknown.

**Cost.** A rebuild inserts into the indexes instead of sorting them at the end, which is slower.
