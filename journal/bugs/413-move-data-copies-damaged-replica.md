# Bug 413: `move-data` built every journal from a damaged replica

**Found by** a model that tested the operator's tools. One page of one replica was zeroed. The move exited with 0, and commands lost their stages, although two intact replicas were in its input.

**Cause.** It ranked the replicas by their logs alone, and salvaged the chosen one.

**Fix.** It verifies the newest replica. If that is damaged, it takes the newer of two intact ones, or one at the same log position. Otherwise the damaged one may hold the only copy of a commit, and is salvaged with a warning, as at a start.

**Test.** `damaged_replica_is_moved_only_if_it_may_have_a_commit_that_the_intact_ones_lack`. Script: `move_data_copies_damaged_replica`.

**Cost.** One more copy and check of each replicated journal, or three after damage.
