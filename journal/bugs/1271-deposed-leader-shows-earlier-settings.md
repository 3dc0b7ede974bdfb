# A deposed leader shows an earlier route and earlier parameters

**Found by.** An independent test.

**Effect.** A route executed at a new leader. The paused old leader resumed, and answered with the previous route, and over MAVLink with the previous parameter.

**Cause.** `GetSettings` reads the leader's memory, and its callers did not check the lease as those of `GetRecovery` do.

**Fix.** Both go through `query_leader`, which first confirms a leadership without a lease.

**Cost.** One round trip for a leader without a lease.

**Test.** `test_deposed_leader_shows_no_earlier_route`, which failed in 3 of 3 runs without the fix.
