# Of several `PARAM_SET`s to all replicas, only the first executed

An independent test sent three signed ones back to back, each to three replicas.

**Cause.** A replica whose copy of the first was stale went on to the second. The leader used up its timestamp, and rejected it because the first was open. The replica that had waited for the first then found the second stale.

**Fix.** While a change of the parameters is open, the leader defers the next without using its timestamp. The port repeats it every 20 ms, for at most its time to live.

**Test.** `test_burst_to_all_replicas_sets_every_parameter`.

**Regression.** The fix caused [bug 996](996-parameter-superseded-by-another.md).
