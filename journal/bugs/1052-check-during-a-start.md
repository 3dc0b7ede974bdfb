# Bug 1052: `check` calls an intact record corrupt if its host starts meanwhile

**Found by** an independent test of b92710e.

**Cause.** The manifest said that the run had ended, and the reader applied that to the segments of a later run. Reading the manifest again would not suffice: a run writes blocks while its manifest waits for an fsync, and can be killed then.

**Fix.** A run's final manifest says at which segment each aircraft's next run begins, and speaks only for those before.

**Not changed.** A start with another fleet file moves the record, and a check that is running then reports damage.

**Test.** `run_that_is_later_than_the_manifest_is_no_damage`.
