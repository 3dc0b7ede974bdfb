# Copying a journal needs twice its size

An independent test found it: an empty replica with 330 MiB for a journal of 224 MiB filled its disk.

**Cause.** The whole copy was one transaction in the write-ahead log.

**Fix.** [Sealed segments](../decisions/sealed-segments.md) had fixed it for the history: they are copied as files, and the tables keep about 50,000 commands. The trigger was not run again on real processes.

**Open.** The tables, with all events, still pass through the write-ahead log, and the manual now states that space. Several transactions would make a replica give up its old rows before it has the new ones.

**Test.** `sealed_commands_of_a_copy_do_not_pass_through_the_write_ahead_log`.
