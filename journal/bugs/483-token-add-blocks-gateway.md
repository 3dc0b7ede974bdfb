# Bug 483: `token add` blocked a gateway's reads on a slow disk

**Found by** a model that tested the [new rule for token files](../decisions/token-file-ownership.md). That rule had caused it. With an fsync of 6 s, a read took 6 s.

**Cause.** The gateway synced `tokens.json.used` while it held the lock of its tokens.

**Fix.** It still writes the file first, and another thread syncs it.

**Test.** `gateway_accepts_a_new_token_while_the_sync_of_the_used_tokens_is_stalled`. Script: `token_add_on_slow_disk_blocks_gateway`.

**Cost.** A power cut during that sync can lose the new hashes. That matters only if they were the file's first, and the machine's next start is in another gateway.
