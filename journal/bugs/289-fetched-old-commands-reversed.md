# Fetched commands of an earlier release were listed as the newest, in reverse

**Found by** a model that tested the operator's procedures.

**How it showed.** After an upgrade and the restore of a backup from before it, the history began with the oldest fetched command (`fetched_old_commands_reverse_history`).

**Cause.** Their records have no origin and so no time of acceptance. Each was appended to the history, and a chain is fetched backwards.

**Fix.** A sequence number follows the frame in which it was signed, and frame time the Unix time, so it gives the row its key. Before the chains only a boot's first number did, so those commands use their bound frame if they have
one. Their `operator` and `position` were never recorded.

**Test.** `fetched_commands_without_an_origin_keep_their_order_in_the_history`.

**Cost.** None.
