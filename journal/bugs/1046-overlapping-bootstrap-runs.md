# The second of two `bootstrap` runs exits with 0

An independent test found it, with one replica running, which can form no group.

**Cause.** Both runs used one file, and the second took its deletion by the first for the replica's.

**Fix.** A run writes only into an empty file whose lock it holds, so it waits for an earlier run. It then watches the link count of that file, and not the path.

**Test.** `overlapping_runs_do_not_take_each_other_for_the_replica`.
