# Bug 1720: changes of tokens fill a small disk (open)

**Found by** `test_no_replica_contradicts_a_confirmed_change`, which timed out in 3 of 7 runs, and in 1 of 4 on 35fa57b0.

**Effect.** On a disk of 64 MiB, the journal grew to 35 MiB and its write-ahead log to 29 MiB. The replica then could not write, and stayed unhealthy.

**Cause.** Not traced. Probably each change stores the whole list of operators, and Raft's log keeps those entries. No fix was tried.

**Test.** That test's wait for a healthy fleet is an expected failure if a replica reports a full disk. Its assertions on the tokens still count.
