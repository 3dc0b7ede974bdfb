# Bug 427: a first start retires valid operators (open for machines of earlier releases)

**Found by** a model that tested the fixes of bugs [419](419-unrecorded-machine-revives-revoked-token.md) and [423](423-reused-machine-keeps-other-fleets-operator.md), which caused it.

**How it showed.** All three replicas answered 401 after they had lost their disks and `tokens.json*` was restored. So they did in a new fleet on reused machines, whose `tokens.json*` had been deleted and created again.

**Cause.** The record of the token file's fleet and gateways was named `gateways.toml`, so it was neither restored nor deleted with that file. Without it, `tokens.json.replicated` counted as proof that the host had left a gateway.

**Fix.** The record is `tokens.json.gateways`. No release wrote the other name. `gerrow up` generates a new fleet ID after a disk loss, so two such IDs are not compared.

**Tests.** `restored_token_files_keep_their_operators_only_in_their_own_fleet`, `new_token_file_on_a_host_from_another_fleet_keeps_its_operators`, `restored_token_files_of_up_keep_their_operators_only_under_up`.
Script: `first_start_retires_valid_operator`, also with `--recovery`.

**Second fix.** If only `tokens.json` was replaced, the record still described the old file. The host now [records the tokens that its gateways use](../decisions/token-file-ownership.md), and keeps a file that has none of them.
Tests: `host_from_another_fleet_retires_a_used_token_file_and_keeps_a_new_one`, `moved_token_file_keeps_its_owner_when_data_is_lost_before_the_first_start`, and the script with `--keep-record`.

**Open.** Earlier releases recorded too little, so in two cases valid operators are retired, to `tokens.json.retired-N`. Each has the same files as a case in which a foreign token would command, which is worse.

- Every machine of a gateway loses `data/` before its first start after commit e265c804, and keeps `record/` or `tokens.json.replicated`. Neither names a fleet, so these are the files of
  [bug 429](429-other-fleets-operator-is-not-retired.md). Trusting the flight record was tried, and caused that bug. A restored backup names the fleet, and so does the directory of `gerrow up`.
  Expected failure: `host_keeps_its_operators_after_an_upgrade_without_data`.
- A machine left another fleet without a list of used tokens, and gets a token file by copy. One that `gerrow token add` creates there is kept.
