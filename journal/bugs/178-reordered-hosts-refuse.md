# `keygen` reports no move, and reordered hosts refuse

**Found by** a model that tested the fixes of the operator's tools, in that for [changed layouts](039-changed-layout-starts-blank.md).

**How it showed.** After a reordering that every memory survives, two hosts exited with 2.

**Cause.** `keygen` compares names, and a host compared indexes.

**Fix.** The key file lists the layouts from which the change survives. A host that last started under one of them takes that verdict.

**Test.** `reordered_host_starts_if_keygen_has_found_that_every_memory_survives`, and the script `reordered_hosts_refuse_silent_keygen`.

**Cost.** None.
