# The first change of a fleet with older keys resets an airframe

**Found by** a model that tested the fixes of the operator's tools, in that for [changed layouts](bug-039-changed-layout-starts-blank.md).

**How it showed.** All five onboard machines were replaced, and the gateway's remained. Nothing warned, refused or waited.

**Cause.** No layout was stored, and the remaining host compares indexes, which had not changed.

**Fix.** Without a stored layout, `keygen` reads the hosts' names from the key files beside the secret. If more than one is gone, blank hosts wait for
their data. It also says that it can't judge the change. If the secret is kept apart from those files, only that message and the upgrade step remain.

**Test.** `key_files_of_an_unknown_layout_show_that_its_hosts_were_dropped`, and the script `first_change_after_upgrade_resets_airframe`.

**Cost.** Key files that are long outdated can make a blank host wait needlessly.
