# A group's generated IDs have only one gateway's prefix (open)

**Found by.** An independent test.

**Effect.** The second gateway had lost its journal, and its aircraft had a waivable gap. `gerrow uplink all cut-fuel-valve` got 503 for that aircraft until the timeout. A cut for that aircraft alone executed at once.

**Cause.** The ID is generated once, with the first gateway's `id_prefix`. Every other gateway takes it for a client-chosen ID.

**Why it is open.** The one printed `--id` must name the same commands in a retry. With a prefix for each gateway it must list the aircraft of each prefix, since a transfer or a restart changes them. That is a new syntax.
