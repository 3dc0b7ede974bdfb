# The first change of a fleet with older keys resets an airframe

**Found by** a model that tested the fixes of the operator's tools, in that for [changed layouts](039-changed-layout-starts-blank.md).

**How it showed.** All five onboard machines were replaced, and the gateway's remained. Nothing warned, refused or waited.

**Cause.** No layout was stored, and the remaining host compares indexes, which had not changed.

**First fix.** Without a stored layout, `keygen` read the hosts' names from the key files beside the secret, and blank hosts waited if more than one was gone.
That took the absence of evidence for safety: it missed a secret that is kept apart, and a fleet whose only onboard machine is replaced.

**Fix.** The burden of proof is reversed. Unless those key files exist and show that no host is gone, a blank host starts only once every host has been
heard, and those with data hold a quorum of each aircraft's memories.

**Test.** `unknown_layout_needs_a_move_unless_its_key_files_or_the_remaining_data_show_otherwise`, and the script
`first_change_after_upgrade_resets_airframe`, also with `--secret-elsewhere`.

**Cost.** A fleet that has never flown, and replaces several hosts, or one of two, under an existing secret without its history, needs `move-data --allow-missing`. Deleting
`fleet.toml.layouts` no longer ends a wait, since that is exactly this bug's situation.

**A regression of that fix.** With one host of five replaced, f09077b started a fleet that had never flown, and this rule did not. If the key files show that one of three or more hosts is gone, the fleet now
also starts when every host is heard and none has data, since a flight would have left a log, a checkpoint or a journal on one of them. The third case needed key files of version 6 and a history of version 3.
Tests: `unknown_layout_that_never_flew_starts_with_one_host_replaced`, `unknown_layout_with_one_host_replaced_waits_if_it_may_have_flown`, `key_file_of_version_5_and_its_history_still_make_a_blank_host_wait`.
