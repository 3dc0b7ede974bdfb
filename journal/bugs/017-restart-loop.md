# With many open commands, every start was killed as hung

**Found by** a model that tested the gateway.

**How it showed.** With 400 aircraft and 60,000 open commands, the supervisor killed the gateway every 4 s (`restart_loop_with_open_commands`).

**Cause.** Each aircraft's summary scanned the open rows of all aircraft, and all of it was one piece of work for the watchdog.

**Fix.** One scan reads the open rows of all aircraft. It reports progress for each row, as do the creation of each aircraft's state machine and each batch of polls, so no
number of commands looks like a hang. An index on the state and the aircraft would have cost a write for each change of state.

**Test.** `start_reads_each_open_command_once_and_in_the_order_of_acceptance`.

**Cost.** None.
