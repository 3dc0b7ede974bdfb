# Bug 241: `move-data` can drop committed commands

**Found by** a model that tested the operator's tools, as two leads from reading. Neither was run on real processes.

**Cause.** Each aircraft's rows came from the replica that had most of them, counted before the rest of its log was applied. A power cut takes back the
application of committed entries, so the replica with a confirmed command could lose to one without it. An aircraft whose only rows were in such entries was
left out. A replica from an earlier epoch could also win with rows that the group had since given up.

**Fix.** Each old gateway is represented by the replica with the latest log entry, as in an election. Its log is applied before anything is counted. Between
gateways, the one that served the aircraft in the old layout wins, since a restored journal can have rows of aircraft that have left it.

**Test.** `entry_that_is_not_applied_counts_for_the_last_position_and_reaches_the_counts`.

**Cost.** None.
