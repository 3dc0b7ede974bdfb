# Bug 479: a replica brought its configured token file into another gateway in a move

**Found by** a model that tested the [new rule for token files](../decisions/token-file-ownership.md). A token that the first gateway had revoked released cargo through the second. Commit 70308360 has it too.

**Cause.** After a move, every configured `token_file` counted as the operator's copy.

**Fix.** It is retired like the default file if the new gateway keeps one of its hosts, from which the replica gets the current operators. The first version exempted a merge into the fleet's only gateway,
as a model that tested it showed (`merged_gateway_revives_revoked_token`). A host that joins that gateway after the merge is still exempt, since its hosts may share the file.

**Test.** `replica_that_joins_another_gateway_in_a_move_retires_its_configured_token_file`. Script: `move_keeps_configured_token_file_of_other_gateway`.

If all of a gateway's hosts are new, the file is still trusted ([bug 429](429-other-fleets-operator-is-not-retired.md)): two gateways that exchange their machines and have one operator in common would otherwise lose all.
