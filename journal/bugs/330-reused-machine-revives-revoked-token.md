# Bug 330: a machine brought one gateway's revoked operator into another

**Found by** a model that tested the operator's tools. A machine left gateway 0, an operator was revoked there, and the machine joined gateway 1.
The revoked token then released cargo through gateway 1.

**Cause.** A token file names no gateway, so the new replicas merged the one that the machine had kept.

**Fix.** A host records its gateways' indexes in `tokens.json.gateways`. At its first start under a layout in which it runs only other gateways, it removes the operators from its token file, and keeps a copy.
The file and its revocations stay, so a gateway on loopback is not opened to everyone. The output of `move-data` for that layout is exempt. For a directory of an earlier release, its journals stand in for the record.

**Rejected by reading.** A first version moved `tokens.json` away together with the host's last journal. That missed a machine whose `data/` was deleted or replaced by `move-data`, one that an earlier release
had freed, and any other `token_file`.

**Later cases.** A model that tested this fix found three. A move can give the machine's old index to another gateway, so a host that was absent for one now counts as having left. Output of `move-data` for an
earlier layout is judged by its journals. The third is [bug 419](419-unrecorded-machine-revives-revoked-token.md).

**Tests.** `host_carries_no_operator_from_a_gateway_that_it_has_left`, `host_that_missed_a_move_carries_no_operator_into_the_gateway_with_its_old_index`.
Scripts: `reused_machine_revives_revoked_token`, `reused_gateway_index_revives_token`, `unrecorded_machine_revives_revoked_token`.

**Cost.** An operator who is added to such a file before that start is removed too. If the file can't be read or rewritten, that start fails and names it.
