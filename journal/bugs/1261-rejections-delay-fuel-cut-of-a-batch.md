# Each rejected command of a batch delays its fuel cut by a round trip

**Found by.** An independent test of the fix of [bug 932](932-fuel-cut-waits-for-holds-in-its-batch.md).

**Effect.** A batch of 120 releases and a fuel cut went to a follower 200 ms from the leader. 56 got 429, the request took 13 s, and the cut expired.

**Cause.** A failure ends the window of submissions, so each costs a round trip to the leader.

**Fix.** At the first failure over 1 s after the batch's arrival, one read tells which of the commands ahead of the last cut are stored. The new ones get 429 without a submission, or 503 after a 503. The stored ones follow the cut.
Nothing is skipped if the cut is stored, so a retry of the batch makes progress.

**Rejected.** Letting successors pass a failure within their window: only `predecessor_ids` keep their order when calls are repeated at another leader.

**Cost.** A skipped command may get 429 although its own actuator has a slot. Commands that succeed still cost a round trip for each 16.

**Tests.** `test_fuel_cut_does_not_wait_for_a_round_trip_of_each_rejected_command` and `only_new_commands_ahead_of_a_new_fuel_cut_are_skipped`.
