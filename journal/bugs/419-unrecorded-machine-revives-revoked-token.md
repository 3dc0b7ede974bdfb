# Bug 419: a machine that an earlier release freed revives a revoked token (one case is open)

**Found by** a model that tested the fix of [bug 330](330-reused-machine-revives-revoked-token.md).

**How it showed.** A machine left a gateway under commit e265c804, and its `data/` was deleted, but not its `tokens.json`. It joined another gateway, where a token that was revoked meanwhile commanded.

**Cause.** It has neither `tokens.json.gateways` nor a journal, so the fix of bug 330 took its file for one that an operator had put there.

**Fix.** Two more files stand in for the record. The flight record's manifest or `tokens.json.replicated` shows that some gateway has used the file, and the operators are retired.

**Tests.** `host_carries_no_operator_from_a_gateway_that_it_has_left`. Script: `unrecorded_machine_revives_revoked_token --upgrade`.

**Cost.** A replica that stays, but loses `data/` before its first start on this release, gets its operators from the others. If all three do, they are only in `tokens.json.retired-1`.

**Open.** The manifest may be deleted or from a later flight without a gateway, and the marker absent, as for a single gateway. The directory then has the same files as one in which `gerrow token add` has run
before the first start, so no rule can tell them apart. Distrusting both would lose all operators of a new fleet, and in the documented restore.
`token add` now [marks a new file](../decisions/token-file-ownership.md), but a copied one has no mark, and programs for commit 829db40 may install one before a first start.
Expected failure: `token_file_that_is_all_that_remains_of_an_earlier_releases_single_gateway_is_retired`.
