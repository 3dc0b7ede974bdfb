# Each rejected command of a batch delays its fuel cut by a round trip (open)

**Found by.** An independent test of the fix of [bug 932](932-fuel-cut-waits-for-holds-in-its-batch.md).

**Effect.** A batch of 120 releases and a fuel cut went to a follower 200 ms from the leader. 56 got 429, the request took 13 s, and the cut expired.

**Cause.** A failure ends the window of submissions, so each costs a round trip to the leader.

**Tried, and undone.** At the first failure over 1 s after the batch's arrival, the new commands ahead of the last cut got 429 or 503 without a submission. The cut then executed in 20 of 20 runs.
An independent test found a regression (bug 1278) that needs no fault. One 400 in a slow batch gave valid commands 429, so their retries followed the cut. If the cut was invalid too, they got 429 in every attempt.
Skipping only after a 429 or 503 would still do that in a lasting gap.

**Rejected.** Letting successors pass a failure within their window: only `predecessor_ids` keep their order when calls are repeated at another leader.

**What would fix it.** One operation that carries an aircraft's whole queue to the leader, where a failure costs no round trip.
