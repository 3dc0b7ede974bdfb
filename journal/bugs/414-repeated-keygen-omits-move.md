# Bug 414: a repeated `keygen` did not say that the data must move

**Found by** a model that tested the operator's tools. The first run had failed on a full disk.

**Cause.** `keygen` stores the layout before it writes keys for it, so the second run saw no change.

**Fix.** It reports the move until one run has written that layout's keys.

**Test.** `move_is_reported_until_the_keys_of_its_layout_are_written`. Script: `repeated_keygen_omits_move`.
