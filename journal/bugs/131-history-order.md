# After a restore, the history was not newest first

**Found by** a model that tested the clients.

**How it showed.** After 200 ascending altitudes and the restore of an older backup, an old setpoint was listed above the one that the aircraft flew (`history_order_after_restore`).

**Cause.** The history was in the order of insertion, and a fetch reads each chain backwards, one aircraft beside another.

**Fix.** Each row has a unique key near the time of its acceptance, by which the history is ordered and paged. A submission's key exceeds all others, so a clock that steps back changes no order. A fetched
command's key comes from the time in its record. The migration gives old rows keys in their old order.

**Rejected.** Making that key the row's own number needs no further column, but the salvage of a damaged file relies on consecutive numbers to get past a lost page.

**Test.** `fetched_commands_keep_their_positions_and_their_order_in_the_history`.

**Cost.** One more index, and 8 bytes in each entry of four others. A `next` cursor from before the upgrade gives an empty page. Commands that 829db40 signed have no time in their records, and are listed at the time of their fetch.
