# Bug 453: the aircraft's disk loss resets `missed_frame_count`

**Found by** a model that tested the fix of bug 442, with [bug 450](450-missed-count-after-disk-loss.md).

**Cause.** Only the surface's checkpoint and its replicas store the count.

**Why it is open.** An offset in the gateway's memory would only move the decrease to the gateway's next restart. A fix needs that offset in the replicated journal. It was not attempted, for lack of time.

**Fix.** With [bug 393](393-power-cut-inflates-missed-count.md): the status says in which frame the counter started, so a count is always true of a stated interval.
