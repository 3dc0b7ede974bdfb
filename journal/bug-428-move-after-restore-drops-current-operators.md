# Bug 428: `move-data` drops a single gateway's current operators (open)

**Found by** a model that tested the fix of bug 424, which caused it.

**How it showed.** A single gateway moved from machine A to B and back. A backup from before both moves was restored on A, and the gateway moved to C, where its operator got 401.

**Cause.** `has_left_gateway` takes the restored backup's layout for that of the host's last start, so the current token file seems to predate the move to B.

**Open.** No fix was tried, for lack of time. Exempting restored directories would revive bug 424 for them; the layout of the last start would have to be stored in `tokens.json.gateways`.
That bug's fix stays, since a revoked token released cargo. Here `move-data` prints a warning, and A's `tokens.json` is unchanged.

Expected failure: `move_after_restore_drops_current_operators`.
