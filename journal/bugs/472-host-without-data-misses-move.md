# Bug 472: a host without `data/` brought its operators into the gateway with its old index

**Found by** a model that fixed [bug 428](428-move-after-restore-drops-current-operators.md), by reading. A replica left gateway 1, and a later move gave that index to another gateway. Its `data/` was deleted,
it joined the new gateway 1, and the old one's revoked operator released cargo there.

**Cause.** The rule for a missed move ([bug 330](330-reused-machine-revives-revoked-token.md)) took the host's last layout from `data/`.

**Fix.** Without that, it takes the layout in [the token file's record](../decisions/token-file-ownership.md).

**Test.** `host_without_data_that_missed_a_move_retires_its_operators`. Script: `stale_token_file_survives_move --deleted-data`.
