# Bug 1021: `check` passes a flight that a full disk left unrecorded

**Found by** an independent test of b92710e.

**Cause.** A run whose last write fails leaves an empty marker. The reader looked only for that of the last run that had written a block. The same evidence was lost in three more places:

- The archive did not get the markers.
- A disk without room for the aircraft's directory got no marker.
- A first run that could write no manifest was moved aside as another fleet's. This showed only when the trigger was rerun on real processes.

**Fix.** The reader counts the marker of every run inside a gap, in any earlier record too. The archive copies the markers, the first run's may be beside the directory, and a record of only markers is continued.

**Limit.** A disk that takes not even an empty file keeps no trace of the run.

**Tests.** The three in `crates/record/tests/faults.rs` whose names contain `is_a_failed_write`.

**Regression.** The fix caused bug 928.
