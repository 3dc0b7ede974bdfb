# Bug 476: after a restore on an earlier clock, a resumed stream omits changes (open)

**Found by** a model that tested the operator's tools, as a lead. A backup was restored on a clock that was 10 s behind. A client resumed its stream 10 s later, with an ID of the lost journal, and never saw an executed release.

**Cause.** Event IDs follow the clock, and a leader marks only those between its journal's last and its start as foreign. The client's ID is after that start. It is recognized while it exceeds the journal's last ID,
but once a later change has passed it, it counts as this journal's own.

**Open.** The ID is one integer, and the new journal can't know how far the lost one went. No fix was built. Three were rejected by reading:

- Consecutive IDs within a leader's term would leave every other ID foreign. But a rebuilt journal takes its Raft term, and so its epoch, from its last event ID, and P2 relies on that following the clock.
- Accepting only an ID that a row still has would replay everything to most clients, since each change of a command replaces its ID.
- Storing every used ID is exact, but adds a row to each commit.

A client that reconnects before the clock has caught up, as the console does, gets the whole replay. Expected failure: `stream_id_is_reused_on_earlier_clock`.
