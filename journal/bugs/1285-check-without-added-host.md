# Bug 1285: `check` does not ask for a host that was added in flight (open)

**Found by** an independent test, once. Without that host's directory and without `--lost-hosts`, `gerrow check` said "partly checked" and exited with 0.

**Cause.** `Record::iter_missing_hosts` knows only the base layout's hosts, from the manifest. The added ones appear only in `moved` events.

**Rejected.** `check` could require each host that a `moved` event names. But an aircraft that was added on added hosts leaves no event on the others, so the false pass would stay. A fix needs the fleet's hosts in the manifest.

**Test.** `test_check_refuses_a_record_without_an_added_host` is an expected failure.
