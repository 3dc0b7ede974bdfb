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

**Still open.** 41f8a46 stored a refusal that it had never signed in its journal alone. If that journal is replaced before the new build has flown on it,
no disk in use has the ID, so no build can tell its retry from a new command; 41f8a46 executes it too. The changelog says to fly once before a restore.
`reproductions/operations/upgraded_refusals_become_unknown.py --at-upgrade` shows it.

**Tests.** `log_is_incomplete_until_it_has_the_outcomes_of_commands_from_before_the_chains` and `fetched_closure_of_version_1_needs_no_new_answer`.

**Cost.** After the upgrade a controller is `starting` for longer: about 40 ms for each 48 old commands without an outcome.
