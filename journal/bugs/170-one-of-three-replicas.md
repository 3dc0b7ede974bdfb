# Going from three replicas to one revives a revoked token

**Found by** a model that tested the fixes of the operator's tools, in that for [changed layouts](039-changed-layout-starts-blank.md).

**How it showed.** The machine that remained had been off during a revocation. `keygen` reported no move, and the token released cargo.

**Cause.** One remaining journal of three counted as enough, although only a majority has every confirmed change.

**Fix.** A journal survives a change only if a majority of its old replicas stays. Otherwise `move-data` takes the most complete journal, and [merges
the token files](171-move-loses-tokens.md).

**Test.** `only_a_change_that_a_memory_does_not_survive_begins_a_generation`, and the script `fewer_replicas_revive_revoked_token`.

**Cost.** Going to a single gateway needs a move.
