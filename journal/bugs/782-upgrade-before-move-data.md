# Bug 782: an upgrade between b92710e's `keygen` and its `move-data` (open)

**How it shows.** Hosts that have flown refuse to start, and blank ones start without the data.

**Cause.** This build has no `move-data`, and no host waits for one. A blank directory with such a key file looks like a replaced disk after a completed move, which must start.

**No fix was tried.** A blank host would have to ask its peers, as b92710e did. Finish the move with b92710e before the upgrade.

**Test.** `test_blank_host_waits_for_data_that_the_release_has_not_moved`, an expected failure.
