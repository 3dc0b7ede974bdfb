# Bug 133: two clients got `ACCEPTED` for one release

**Found by** a model that tested the connectors. The second asked while the first one's release was open.

**Cause.** The operator was compared only for a command that had already executed.

**Fix.** It is compared for every command, also for the one that a submission returns. Another client's request waits for the outcome, and
is denied if that is an execution.

**Test.** `test_only_one_of_two_concurrent_releases_is_accepted`. Script: `mavlink_concurrent_release_accepted`.

**Cost.** None.
