# The merged history repeated rows after a transfer

An independent test saw each row of a transferred aircraft twice for under 1 s after the transfer. A cursor from before the transfer repeated a row later too.

**Cause.** Both gateways have the rows. The merge dropped the copies by each peer's state of up to 250 ms ago, and the two cursors were at different times.

**Fix, cost and test.** Those of [bug 1263](1263-merged-history-omits-transferred-rows.md). If both gateways or neither claim the aircraft at the first page, or its owner is unreachable, the search still keeps every copy, since an omission is worse.
