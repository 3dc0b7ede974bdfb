# Review of the tests that groups G, E, O, M, T and R changed

A model that wrote none of these groups did this review. It compared every Rust test of b92710e with its successor by name, and read the start of each change that removed an assertion, a state or a number.
It matched deleted tests to new ones by their names only. The changes to `gerrow check` and to the promise check are that model's own, so they have had no independent review.

## The old scripts on the new code

| Scripts | Build | Cases | Passed |
|---|---|---|---|
| `airframe`, `commands`, `journal`, `record`, and the quick ones of `fixed` and `flight`, deleted ones too | G, E and O before they merged | 180 | 131 |
| `status`, `clients` but for the `mavlink_*` scripts, and what was left of the others; not the three that build a crate | the same, an hour later | 113 | 106 |

We read the last line of each failure, and five of the scripts. None reported a repeated, undone or misordered effect. Most failed in their set-up: they use physics protocol 1, `is_new_id`, positions from 1, or a token that outlives its journal.
Three showed limits that remain: known issue 106, a typed ID that waits for a dead controller (105), and the `stages` of a fetched command (112). Two, of bugs 102 and 494, passed on a later build.
The deleted scripts of MAVLink, the console, `laws` and `operations` were not run again.

## Replacements that are less strict

| Test | Change | Judgment |
|---|---|---|
| `p2_old_outcomes_are_recovered_from_a_journal_or_a_log…` | A command that is open at the upgrade ends `unknown`, not `lost`. | The product is weaker here. It needs the upgrade step that drains the commands. |
| `p2_command_in_flight_is_denied_after_a_power_cut_of_every_host` | Deleted. | By group E's design, a built-in device then has a new memory, and the command may stay `unknown`. External physics answers it. |
| `p2_refused_id_is_not_signed_after_a_power_loss…` | It waits 110 frames, not 60. | A verdict is now a record of its own, and needs a second fsync of 1 s. |
| `command_without_a_path_is_rejected_unsigned_with_the_cause` | A dead actuator's command is rejected after 500 frames, not 50. | By group O's design, it keeps its time to live if nothing waits. |
| `p2_unknown_commands_do_not_fill_the_queue…` | 50 of its commands are `refused`, not `unknown`. | They are never signed. A first version had lowered the test's rate instead. |
| `two_hosts_never_confirm_effect` | The outcome is due only after the second host's return. | Bug 150's blocking is gone, and its `unknown` remains. |
| MAVLink's withheld acknowledgements, and the expected failure of 210 | Deleted. | 126 and 210 are now limits, with no test. |
| `restore_of_large_backup_never_starts`, `upgraded_history_stays_in_memory`, `hung_follower_grows_in_memory`, `dead_hosts_block_sockets` | Only unit tests remain. | Nothing tests these sizes on real processes. |
