# Bug 222: a single machine does not start on a backup from before its last move

**Found by** a model that tested the later fixes of the operator's tools. `restore` exited with 0; 3 of 3 runs. 829db40 flies, so the fix of
bug 39 caused it.

**Cause.** `restore` stored the backup's generation, which counted only if it was the key file's.

**Fix.** A restore into a blank directory is the operator's word that this machine's data is lost, whatever the backup's age. The host then counts as
ready under [the rule](221-replaced-host-with-added-aircraft.md), and starts once all hosts are. I rejected letting any backup end the other hosts'
wait: a gateway that is restored on a new machine says nothing about logs and checkpoints that have yet to move.

**Test.** `only_host_starts_on_a_backup_from_before_its_move`, the randomized sequences, and the script `backup_from_before_move_never_starts`.

**Cost.** An operator who takes a single machine's backup to a new machine, in place of the move that `keygen` asks for, gets what a lost disk gives.
