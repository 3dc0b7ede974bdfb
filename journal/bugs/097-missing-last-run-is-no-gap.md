# A record without its last run is called complete

**Found by** a model that tested the flight record and its tools.

**How it showed.** With the last run's segment removed, every verdict was `held`, and `explain` said that an executed command did not exist.

**Cause.** Only a later run's blocks name their predecessor, so the last block of the run before passed for the end of the record.

**Fix.** The manifest's `sessions` names the first segment of the latest run, for each aircraft. A record that ends before it has a gap: `damaged` if
that run ended in order, and `host_down` if it was killed, since it may have written nothing. The same holds in an earlier record. The member makes this
version 4 of the record. Version 3 is read unchanged (`version_3_record_opens_whole_before_and_after_an_upgrade`), but names no run, so the loss of its last one goes unnoticed.

A related lead was true: `check` exited with 0 for a corrupt header of a run's last block, because the restart or kill after it explained the gap. A crash
leaves a short or zero-filled tail and not other bytes, so such a gap is now `damaged`. A flipped bit that lengthens the last header of a killed run still looks like a short tail.

**Tests.** `missing_segment_of_the_last_run_is_a_gap` and `corrupt_last_block_of_a_killed_host_is_damage_and_a_zeroed_tail_is_not`.

**Cost.** About 8 bytes of manifest for each aircraft. Earlier builds refuse version 4.
