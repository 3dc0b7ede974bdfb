# Bug 429: another fleet's operator is not retired (one case is open)

**Found by** a model that tested the fix of [bug 423](423-reused-machine-keeps-other-fleets-operator.md). Commit e265c804 has it too.

**How it showed.** A gateway's machine lost its `data/`, kept its token file, and became a replica in another fleet. The first fleet's operator released cargo there.

**Causes.**

- `retire_foreign_operators` skipped a `token_file` that the fleet file names for its only gateway, also if the host was from another fleet.
- Commit e265c804 wrote no `tokens.json.gateways`, and the other fleet's flight record was taken for this fleet's.

**Fix.** See [the invariant](../decisions/token-file-ownership.md). A host from another fleet retires any token file that it has used, so a new one that the hosts share keeps its operators.
A flight record shows only that some gateway ran. Reading the code showed three more ways in, which are closed too: a flight without a gateway in between, a first start on the output of `move-data`,
and a move that takes the file of such a host before it has started.

**Tests.** `host_from_another_fleet_retires_a_used_token_file_and_keeps_a_new_one`, `reused_machine_keeps_only_a_token_file_that_its_earlier_gateway_has_not_used`.
Script: `other_fleets_operator_is_not_retired`, also with `--upgrade`.

**Cost.** A host that loses `data/` between its last start on commit e265c804 and its upgrade has the same files in its own fleet, and retires its operators too ([bug 427](427-first-start-retires-valid-operator.md)).

**Open.** A configured `token_file` is trusted if the host has no record of its earlier fleet: its whole data directory was deleted, or it last ran commit e265c804 and starts on the output of `move-data`.
So it is within a fleet, if a move gives a gateway only new hosts or writes a `tokens.json` for the host, and if the key is set only after the first start.
The host then has the same files as one whose operator has copied or shared that file on purpose, as the manual tells them to after a move. A record beside the file would not help: two fleets that share it
would remove each other's operators while they fly. Expected failure: `configured_token_file_of_another_fleet_is_retired_without_the_data_directory`.
