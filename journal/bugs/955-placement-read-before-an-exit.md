# A test lists the processes before a moved one has exited

CI found it: `test_added_removed_and_reordered_hosts_move_only_what_they_must` saw one process on both its old and its new host.

**Cause.** A change is complete once the new process is healthy, and the old one has 0.5 s to exit. The old host's log has the lane leaving, and no other move from it. The failure was not reproduced.

**Fix.** The test waits, for at most 5 s, until each process runs as often as before the change. Its assertions are unchanged, and a copy that stays still fails it. It passed 30 of 30 runs.

**Wrong guess.** A first version waited for one host for each name, and failed 20 of 20 runs: the three lanes have one name.
