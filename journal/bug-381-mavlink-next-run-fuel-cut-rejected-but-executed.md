# Bug 381: mavlink next run fuel cut rejected but executed

**Found by** a model that tested MAVLink. This bug is **open**, and has a fix left to try. Script: `mavlink_next_run_fuel_cut_rejected_but_executed`.

**How it shows.** An unsigned program that runs once for each command sends to all replicas, and a re-arm and the next fuel cut reach different ones first. The cut gets `TEMPORARILY_REJECTED`, executes, and gets `ACCEPTED`.

**Cause,** by reading. A remaining case of bug 305, which f09077b doesn't have: the cut before the re-arm had the same sequence number.
