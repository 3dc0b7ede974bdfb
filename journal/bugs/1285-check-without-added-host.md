# Bug 1285: `check` does not ask for a host that was added in flight (open)

**Found by** an independent test, once. Without that host's directory and without `--lost-hosts`, `gerrow check` said "partly checked" and exited with 0.

**Cause.** `Record::iter_missing_hosts` knows only the base layout's hosts, from the manifest. The added ones appear only in `moved` events. No fix was tried.
