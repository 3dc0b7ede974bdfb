# One aircraft's expired commands delay every other's

**Found by.** An independent test of b92710e.

**Effect.** 60,000 commands expire for a paused aircraft. When it returned, another aircraft's fuel cut took up to 15 s on a loaded machine, and 2,000 commands were settled in about a minute.

**Cause.** Each heartbeat of a controller woke every unresolved command, one poll advanced all of them, and each confirmation and each check of the envelope scanned them.

**Fix.** A call wakes or advances at most 256, and a cursor rotates through a backlog. At most 256 verdicts wait for the controllers. Confirmations and the envelope use indexes.
The same backlog is now settled within 15 s, and the other aircraft waits at most 0.24 s. Without the limit on verdicts, it waited up to 4.8 s. A 429 above some backlog was rejected: it would refuse fuel cuts, and not help a journal that already has one.

**Cost.** Behind a backlog that can't be settled, a new refusal can take until its timeout of 2 s. A start and a merge still visit each open command once.

**Test.** `backlog_of_refusals_is_settled_in_polls_of_bounded_work`.
