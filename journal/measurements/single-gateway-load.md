# A load on one gateway with stale and empty disks

`reproductions/load` ran once on commit a5183bc7 for 70 s: one gateway, two aircraft, a ground round trip of 0.6 s, 1% loss and 29 faults, two at a time. The gateway started twice on an empty disk and twice on a stale one.
The checker makes no exception for faults. 43 clauses held, among them those that match the effects at the physics with the executed commands, and 17 did not. This table is from that run's history.

| Clause | Violations | Cause | Verdict |
|---|---|---|---|
| API-1 position, operator and ttl_ms stay | 19 | A command was accepted before the fetch. Two were never signed, were lost with the disk, and were accepted again. | [bug 434](../bugs/434-command-in-gap-erases-positions.md); those two: only copy |
| API-4 positions count from 1 | 2 | The erased positions are absent. | bug 434 |
| API-2 a final state stays | 6 | The history and the stream showed stale rows. | [bug 435](../bugs/435-history-of-stale-journal.md) |
| DUR-1 no older state after a newer one | 6 | The same commands. | bug 435 |
| API-8 pages omit no command | 41 | 30 scans were during a fetch, 7 lacked those two unsigned commands, and 4 were compared with a history that a later fetch had reordered. | bug 435; only copy; bug 432 |
| API-8 pages are newest first, without duplicates | 12 | A later fetch ordered commands that had waited by their arrival. No scan had a duplicate, or was out of order by its own times. | bug 432 |
| DUR-1 stages only grow | 25 | 17 fetched commands, the six stale rows and the two unsigned commands. | bug 112; bug 435; only copy |
| API-5 a confirmed cancellation stays stored | 25 | Fetched commands lack `cancel_requested`. | bug 112 |
| API-3/DUR-1 a shown command never gives 404 | 3 | One `queued` setpoint was on the lost disk alone. | only copy |
| API-3/DUR-4 a shown command is in the final history | 1 | The same setpoint. | only copy |
| DUR-1/DUR-8 a streamed event stays stored | 416 | Two subscribers each saw 208 events of lost disks. 117 have a counterpart under a new ID. The other 91 were not traced singly: only an observer that has not restarted can supply one again. | only copy |
| DUR-8 an acknowledged alert stays acknowledged | 87 | A stale disk lacked two acknowledgements. | only copy |
| DUR-8 an alert stays until it is acknowledged | 1 | An empty disk. | only copy |
| API-9 counters never decrease | 23 | Each is the first scrape on a stale or empty disk. | only copy |
| SSE-1 IDs increase | 4 | A `Last-Event-ID` beyond a stale journal replays all. | as SSE-1 says |
| API-5 nothing executes after its cancellation | 1 | The command executed 0.26 s after the reply, which said `sent`. The link takes 0.3 s. | outside the promise: the cancellation could not have arrived |
| B3 execution within 5 frames of the first binding | 1 | Burst loss on the bus. | outside the timing conditions |

*Only copy* is outside the promises: the data was on the gateway's lost disk alone, and DUR-1 needs replicas.
