# Bug 423: a reused machine brought one fleet's operators into another

**Found by** a model that tested the fix of [bug 330](330-reused-machine-revives-revoked-token.md), as a lead. A machine of gateway 0 lost its `data/` and joined gateway 0 of a new fleet, where the old operator released cargo.

**Cause.** `tokens.json.gateways` named gateways only by their indexes.

**Fix.** It has the fleet ID too, and a start under another retires the operators. `--adopt-data` changes that ID with the data's.

**Tests.** `host_carries_its_operators_into_another_fleet_only_with_adopted_data`. Script: `reused_machine_keeps_other_fleets_operator`.

**Cost.** An operator who is added for the new fleet before that start is retired too, unless the old token file was deleted first.
Other cases are [bug 429](429-other-fleets-operator-is-not-retired.md).
