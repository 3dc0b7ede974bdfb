# Memory that grows with the history

**Found by** a model that read the project's journal and limits. No run had shown it.

**How it would show.** A rebuild and a migration held every row of the journal in memory, and the journal is never shortened. Since this release migrates every journal, a large one could have failed its upgrade.
Each controller also holds every non-repeatable command of its aircraft in memory, and reads them all at a start.

**Fix, for the gateway.** A rebuild copies one row at a time, and a migration 2,048. For a million commands on a busy machine, in the dev profile, they took 45 s and 49 MiB, and 42 s and 63 MiB
(`measure_check_and_copy_of_a_million_commands`). The whole check took 25 s in that run. The memory before the change was not measured.

**Tests.** `migration_of_several_chunks_keeps_every_command_in_order`, and the tests of damaged files. The bound itself has only the measurement.

**Open: the controllers.** Their logs are one of the three memories that exactly-once relies on, so no record of a non-repeatable command can be dropped. Moving old records to the disk would make the answer to a fetch
a read, which the protocol's state machines can't do, and a controller's frame must never wait for. It needs an asynchronous read in the runtime, the simulator and the models, which was not attempted.
2,000 commands added 1.2 MiB to a controller (`controller_memory_grows`, which exits with 1). At the brief's 75 commands an hour for each aircraft, that is at most 1.1 MiB a day.

**Open: the stalls.** The same item lists commit stalls and closed connections on overloaded machines, from earlier campaigns whose logs are gone. They were not reproduced, and their causes are unknown.

**Cost.** A rebuild inserts into the indexes instead of sorting them at the end, which is slower.
