# Bug 381: mavlink next run fuel cut rejected but executed

**Found by** a model that tested MAVLink. Script: `mavlink_next_run_fuel_cut_rejected_but_executed`.

**How it shows.** An unsigned program that runs once for each command sends to all replicas, and a re-arm and the next fuel cut reach different ones first. The cut gets `TEMPORARILY_REJECTED`, executes, and gets `ACCEPTED`.

**Cause,** by reading. A remaining case of bug 305, which f09077b doesn't have: the cut before the re-arm had the same sequence number.

**Fix.** A cut that equals one from before the re-arm gets no rejection at another replica, since the re-arm's replica executes it. A copy of a cut that was logged
after the re-arm has that cut's result. See [the rules](../decisions/mavlink-repeat-rules.md).

**Test.** `next_runs_fuel_cut_on_all_links_gets_one_result`.

**Cost.** If such a cut goes only to a replica that took neither the earlier cut nor the re-arm, its sender gets a timeout in place of the rejection. The retry executes.
