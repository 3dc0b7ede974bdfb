# The retry of a batch executes its engine restart after its fuel cut

**Found by.** An independent test.

**Effect.** A dated batch of an engine restart and a fuel cut got 503 and 200. Its retry executed the restart.

**Cause.** Only a later `issued_at_ms` supersedes a command, and a batch's commands have the same.

**Fix.** A command names the last later one of its batch that replaces it and has its issue time. It is refused if that is already stored.

**Cost.** One more look-up for such a command. What stays: an undated batch, or a retry of the restart alone, looks like a new request.

**Test.** `test_retry_of_a_batch_does_not_undo_its_fuel_cut`.
