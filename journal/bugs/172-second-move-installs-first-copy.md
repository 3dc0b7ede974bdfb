# A second move installs the first one's copy

**Found by** a model that tested the fixes of the operator's tools, in that for [changed layouts](039-changed-layout-starts-blank.md).

**How it showed.** The manual's commands were pasted for a second change. `move-data` failed, the next loop installed the old output, and a cut valve
reopened.

**Cause.** The commands left their directories, and went on after an error. My test had added `bash -e` and the clean-up itself. A host accepted a
directory that was prepared for another generation.

**Fix.** The commands stop at an error and clean up, and the test runs them as they are. A host refuses a directory that `move-data` wrote for another
generation than that of its keys.

**Test.** `directory_that_was_moved_in_for_an_earlier_change_is_refused`, and the script `second_move_installs_first_copy`.

**Cost.** None.
