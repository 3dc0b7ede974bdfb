# A submission got 429, and executed

**Found by** a model that tested the gateway.

**How it showed.** A follower repeated a call after its connection to the leader broke, and its own readers were busy. The client got 429 for a release that executed (`status_429_stores_command`).

**Cause.** The repeated call found its own write, and the follower passed on the error of its look-up of that row.

**Fix.** Any error of that look-up is a 503 that says that the result is unknown. So is a rejection of a call that was repeated at the same leader, whose first copy can still be in the
old connection's buffer. That second case was found by reading.

**Tests.** `crates/gateway/src/handle/write_tests.rs`.

**Cost.** A submission that meets a full queue just after a broken connection gets 503 instead of waiting for a slot.

**The script.** It still exits with 1 on 829db40, in two runs of two. On later builds its submission got 200 in four runs of four, so it does not reach the 503. Only the unit tests do.
