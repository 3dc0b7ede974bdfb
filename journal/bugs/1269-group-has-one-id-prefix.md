# A group's generated IDs have only one gateway's prefix

**Found by.** An independent test.

**Effect.** The second gateway had lost its journal, and its aircraft had a waivable gap. `gerrow uplink all cut-fuel-valve` got 503 for that aircraft until the timeout. A cut for that aircraft alone executed at once.

**Cause.** The ID is generated once, with the first gateway's `id_prefix`. Every other gateway took it for a client-chosen ID.

**Fix.** A prefix only says that the client first sent the ID after it had read that prefix. The batch now says the same in the header `Gerrow-Id-Prefix`, with each gateway's own prefix. A run with `--id` sends none.

**Rejected.** A prefix for each gateway in the IDs. The one printed `--id` must name the same commands in a retry, so it would have to list the aircraft of each prefix.

**Cost.** One header, and a new last field in the message between replicas, which an earlier build ignores. A rerun with `--id` still waits for the gap at such a gateway, unless its command is stored.

**Tests.** `test_group_command_passes_a_gap_at_the_second_gateway`, which failed before the fix, and `id_that_is_declared_as_generated_passes_a_gap_only_under_the_current_journal_id`.
