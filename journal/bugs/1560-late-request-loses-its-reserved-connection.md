# At the connection limit, a lone fuel cut gets 503

**Found by.** Repeats of `test_connections_past_the_limit_get_503_and_displace_no_fuel_cut`: 4 of 19 runs failed.

**Effect.** A fuel cut got "the gateway has too many connections", although the reserved connections were free.

**Cause.** The fix of [1527](1527-refused-connections-displace-a-fuel-cut.md) waited with `readable`, which returns at once, since Tokio assumes that an accepted socket is readable. A request that had not yet arrived was classified as empty.

**Fix.** It waits with `peek`.

**Cost.** One more system call for each connection past the limit.

**Test.** That test, in `system-tests/commands/test_combined_load.py`. With the fix, 24 of 24 runs passed.
