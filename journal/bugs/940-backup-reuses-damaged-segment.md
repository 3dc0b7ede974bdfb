# A backup relied on a damaged copy of a segment

An independent test flipped one bit in a backup's `--segment-directory`. Each later `backup` exited with 0, and none could be restored.

**Cause.** A backup skipped every file whose copy had the right size.

**Fix.** It verifies each copy's digest, and replaces a damaged copy from the journal.

**Cost.** Each backup reads the whole directory, about 300 B for each command of the history.

**Test.** `backup_holds_the_segments_or_adds_the_new_ones_to_their_directory`.
