# Bug 427: a first start retires valid operators (two cases are open)

**Found by** a model that tested the fixes of bugs [419](bug-419-unrecorded-machine-revives-revoked-token.md) and [423](bug-423-reused-machine-keeps-other-fleets-operator.md), which caused it.

**How it showed.** All three replicas answered 401 after they had lost their disks and `tokens.json*` was restored. So they did in a new fleet on reused machines, whose `tokens.json*` had been deleted and created again.

**Cause.** The record of the token file's fleet and gateways was named `gateways.toml`, so it was neither restored nor deleted with that file. Without it, `tokens.json.replicated` counted as proof that the host had left a gateway.

**Fix.** The record is `tokens.json.gateways`. No release wrote the other name. `gerrow up` generates a new fleet ID after a disk loss, so two such IDs are not compared.

**Tests.** `restored_token_files_keep_their_operators_only_in_their_own_fleet`, `new_token_file_on_a_host_from_another_fleet_keeps_its_operators`, `restored_token_files_of_up_keep_their_operators_only_under_up`.
Script: `first_start_retires_valid_operator`, also with `--recovery`.

**Open.** The operators are retired, to `tokens.json.retired-N`, in two cases. Undoing either rule would let a revoked or foreign token command, which is worse.

- The restored `tokens.json*` is from commit e265c804, and so has the marker but no record. These are the same files as in bug 419. Restoring only `tokens.json` works.
- Only `tokens.json` is replaced on a reused machine. The record does not name the operators that it describes; that would need the gateway to update it, and was not tried.
  Expected failure: `first_start_retires_valid_operator --keep-record`.
