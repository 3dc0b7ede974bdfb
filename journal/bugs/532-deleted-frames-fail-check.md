# Bug 532: `check` failed once the size bound had deleted a removed aircraft's frames

**Found by** a model that tested the operator's tools. The gateway's host still had the aircraft's events, and `check` exited with 1 for "the record has no applied frame" (`retention_after_removal_fails_check`).

**Cause.** That clause keeps an empty record from passing, and did not ask why it was empty.

**Fix.** It does not apply to an aircraft with a `size_bound` gap. The gap is named, and no verdict is `held`.

**Test.** `record_whose_frames_the_size_bound_has_all_deleted_is_no_violation`.

**A related lead did not repeat:** that `check` counts commands as `unknown` after a deletion. Two flights on one host had about 2,400 setpoints each, and one also 39 retries of deleted ones. `check` counted all that remained as executed.
