# Bug 419: a machine that an earlier release freed revives a revoked token (open)

**Found by** a model that tested the fix of [bug 330](bug-330-reused-machine-revives-revoked-token.md). Script: `unrecorded_machine_revives_revoked_token --upgrade`.

**How it shows.** A machine leaves a gateway under commit e265c804, and its `data/` is deleted, but not its `tokens.json`. It joins another gateway, where a token that was revoked meanwhile commands.

**Cause.** It has neither `gateways.toml` nor a journal, so the fix of bug 330 takes its file for one that an operator has put there.

**Left to try.** The manifest of its flight record, if that was kept, names the aircraft that it served. Distrusting every token file beside a blank directory would lose all operators in the documented restore.
