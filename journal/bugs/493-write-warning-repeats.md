# Bug 493: the warning `cannot write` repeated each second

**Found by** a model that attacked the fix of bug 573, of which it was a regression. No release has it.

**Cause.** The device process now sees the results of unsynced writes too. Another aircraft's periodic write ended the failure, so the next error was new.

**Fix.** Only a synced write ends it, as before.

**Test.** The script `checkpoint_warning_repeats`.
