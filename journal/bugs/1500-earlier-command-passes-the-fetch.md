# An earlier engine restart undoes a fuel cut that the gateway has yet to fetch

**Found by.** A tester, whose checker saw an older altitude replace a later one under load, after three replicas started on stale disks.

**Trigger.** A gateway starts on a stale or empty journal, or on a restored backup, which lacks an executed fuel cut. Within its first 2 s and the fetch, it gets an engine restart with a generated ID and an `issued_at_ms` before the cut's. The ground round trip is 10 ms or more. Setpoints of one action do the same, also without a delay if 50 records follow the later one.

**Effect.** The restart executes, and reopens the valve; the older setpoint replaces the later one. Both commands show `executed`. Without the trigger the older command is `refused`: on a current journal, with a client-chosen ID, or once the gaps have closed.

**Cause.** `check_path` (`crates/uplink/src/paths.rs`) lets a command be signed as soon as its own device's mark is read. The records are fetched at least a round trip later, and `reject_superseded_setpoints` (`crates/uplink/src/setpoints.rs`) then reaches only unsigned commands. The fix of bug 24 thus holds only if the fetch wins that race.

**Fix.** A command with a generated ID waits while the chain of an action that replaces it is being recovered, if its `issued_at_ms` precedes the gateway's start. No forgotten command was issued after that.

**Rejected.** Delaying the signature instead: the command would hold up a fuel cut behind it. Holding every dated command: a long fetch would block the generated IDs, which exist to pass it.

**Cost.** Such a command gets 503 if the recovery takes over 5 s.

**Limit.** It is accepted if the wall clock has stepped back across the start.

**Test.** `system-tests/recovery/test_issue_order.py`, which failed before the fix.
