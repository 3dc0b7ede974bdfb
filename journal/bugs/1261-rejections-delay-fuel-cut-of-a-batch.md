# Each rejected command of a batch delays its fuel cut by a round trip

**Found by.** An independent test of the fix of [bug 932](932-fuel-cut-waits-for-holds-in-its-batch.md).

**Effect.** A batch of 120 releases and a fuel cut went to a follower 200 ms from the leader. 56 got 429, the request took 13 s, and the cut expired.

**Cause.** A failure ended the window of submissions, so each cost a round trip to the leader. An acceptance between two failures also cost a commit.

**Tried, and undone.** At the first failure over 1 s after the batch's arrival, the new commands ahead of the last cut got 429 or 503 without a submission. The cut then executed in 20 of 20 runs.
An independent test found a regression (bug 1278) that needs no fault. One 400 in a slow batch gave valid commands 429, so their retries followed the cut. If the cut was invalid too, they got 429 in every attempt.

**Rejected.** Letting successors pass a failure within their window: only `predecessor_ids` keep their order when calls are repeated at another leader.
Running the windows on the leader's replica: acceptances that alternate with failures would still cost a commit each.

**Fix.** An aircraft's commands go to the leader in one request, 512 at a time. The leader starts each as soon as its predecessor is written or rejected.
After a failover the request is repeated, and an absent command ahead of a stored one gets 503, since it would now follow that one.

**Cost.** If the connection to the leader breaks and the leader stays, all of these commands get 503, where each used to be repeated.
The message between replicas has a new last field. A leader of an earlier build ignores it and performs the first command, so the follower goes on one at a time; that case was not run.

**Tests.** `test_rejected_commands_do_not_expire_the_fuel_cut_of_their_batch`, in which the cut was `refused` before the fix, and `leader/tests/sequences.rs`.
