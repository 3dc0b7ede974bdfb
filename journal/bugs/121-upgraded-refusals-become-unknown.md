# After an upgrade from 41f8a46 and a restore, `refused` becomes `unknown`

**Found by** a model that tested the operator's procedures.

**How it showed.** 400 commands were refused under 41f8a46. After the upgrade, with every process healthy, an older backup was restored, and up to 201 were
`unknown` for good. With the restore before the new build's first start, all were, and a release that had never been sent executed on a retry.

**Cause.** The old logs hold only the actuator's `Closed` receipt, which is not final. A controller fetched one page of final outcomes a second, and was
`healthy` meanwhile. A gateway that fetched such an entry asked the actuator about a boot that had ended, and got no verdict.

**Fix.**

- A controller treats an old command without an outcome like a missing parent. It fetches those at full speed, and is `starting` until it has them.
- 41f8a46 signed each sequence number once, so a fetched `Closed` receipt for its command closes that record. The refusal becomes final once the chain is
  complete, since another record of the ID may have executed.
- 41f8a46 stored a refusal that it had never signed in its journal alone. I first called its loss by a restore unavoidable, but the replaced journal is right
  there. If both files have version 1 and begin with the same command, `restore` now copies those rows into the restored one. It also reads the
  `journal.sqlite.version-1` of a start that migrated the journal and never reached the aircraft.

**A limit of the fault model.** If the disk with that journal is lost before the new build has flown on it, the ID exists nowhere but at the client. No build can tell its
retry from a new command, and 41f8a46 executes it too. The changelog says to fly once first. `upgraded_refusals_become_unknown --lost-disk` shows it.

**Tests.** `log_is_incomplete_until_it_has_the_outcomes_of_commands_from_before_the_chains`, `fetched_closure_of_version_1_needs_no_new_answer`,
`restore_keeps_the_unsent_refusals_of_a_replaced_journal_of_version_1`, and the script with and without `--at-upgrade`.

**Cost.** After the upgrade a controller is `starting` for longer: about 40 ms for each 48 old commands without an outcome.
