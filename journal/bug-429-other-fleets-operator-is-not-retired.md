# Bug 429: another fleet's operator is not retired (open)

**Found by** a model that tested the fix of [bug 423](bug-423-reused-machine-keeps-other-fleets-operator.md). Commit e265c804 has it too.

**How it showed.** A gateway's machine lost its `data/`, kept its token file, and became a replica in another fleet. The first fleet's operator released cargo there.

**Causes.**

- `retire_foreign_operators` skips a `token_file` that the fleet file names for its only gateway, also if the host is from another fleet.
- Commit e265c804 wrote no `tokens.json.gateways`. `find_manifest_indexes` then takes the other fleet's flight record for this fleet's.

**Open.** No fix was tried, for lack of time. Several hosts may share a `token_file`, so retiring it could remove the new fleet's operators, as in [bug 427](bug-427-first-start-retires-valid-operator.md).
Delete a machine's token file before it joins another fleet.

Expected failures: `other_fleets_operator_is_not_retired`, also with `--upgrade`.
