# Bug 330: reused machine revives revoked token

**Found by** a model that tested the operator's tools. This bug is **open**, and has a fix left to try. Script: `reused_machine_revives_revoked_token`.

**How it shows.** A machine that has left one gateway joins another, with its old token file. A revoked token commands there.

**Cause,** by reading. The old file is never retired, and merges into the new group.
