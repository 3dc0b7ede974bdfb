# Bug 412: a power cut after a move emptied the journals and the token files

**Found by** a model that tested the operator's tools. Every host lost power a few seconds after the documented move.

**Cause.** The manual's commands installed the data with `tar` and `mv`, and never synced. A process syncs only the files that it writes, so ext4 had the renames and not the contents.

**Fix.** The commands sync before and after the renames. For any other way of copying, a host syncs its file system before it starts on the output of `move-data`.

**Test.** `moved_data_is_synced_before_it_appears_and_before_a_process_starts_on_it`. Only a real file system shows the loss. Scripts: `power_cut_after_move_loses_data`, and `power_cut_after_move_empties_segments` for the controllers' older segments, which commit e265c804 left with 0 bytes.

**Cost.** Data that is copied in another way is at risk until that first start.
