# A restart forgot the latest issue time

**Found by** two models, which tested the gateway and clients' histories.

**How it showed.** After a failover, a restart or the loss of the journal, a delayed older setpoint executed over a later one
(`superseded_setpoint_after_failover`, `older_setpoint_after_restart`).

**Cause.** The latest time of each action was in memory. A start rebuilt it from the open rows and the last executed one, which missed cancelled and expired
setpoints, and any that had been restored. A command fetched from the aircraft had no time at all.

**Fix.** Each command has an *origin*: when it was received and issued, its `ttl_ms`, and its operator or the setpoint that it restores. The origin is in the
row from the accepting transaction on, and in the command's record on the chain, so the controllers hold it and the digest covers it. An index on the issue time
gives a starting gateway the latest one. Every stored setpoint counts, also one that was refused: the API calls those accepted, and gives them a `position`.

| Option | Assessment |
|---|---|
| A replicated value with the three times | Not built. It is lost with the journal, and a rebuild can lose it alone. |
| A sealed entry beside the record | Not built. A controller that learns a command from its binding would hold the record without it. |
| The origin in the record | Chosen. A setpoint is an input of the frame's record, so a lane's state with two records must still fit a datagram. That limits an ID and its operator's name to 96 bytes together; past it, only the journal has the name. |

**Formats.** The journal and the wire have version 4. Rows, records and controllers' entries only gain enum variants, so those of version 3 and their signatures stay
valid, and the migration copies the rows to add the column.

**Tests.** `issue_time_outlives_a_restart_and_the_loss_of_the_journal`, `summary_has_the_latest_issue_time_and_the_last_execution_that_is_no_restoration`, and on real
processes `fetched_setpoint_keeps_its_operator_and_times_and_supersedes_an_older_one`. `versions_1_to_3_migrate_with_every_field_and_every_command_on_a_chain` opens a
journal that 829db40 wrote.

**Cost.** 12 to 18 bytes and the operator's name in each signed command, and so in the frames that carry a setpoint. One more index entry for each command. One rewrite
of the journal at the upgrade.
