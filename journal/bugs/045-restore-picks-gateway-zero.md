# On a new machine, a backup is restored as gateway 0

**Found by** a model that tested the operator's tools.

**How it showed.** The second gateway's backup was restored into an empty directory with exit code 0, and that gateway started without it.

**Cause.** A backup didn't name its gateway, the default was 0, and the supervisor ignored a journal that it doesn't run.

**Fix.** `backup` writes the gateway's index into the copy, and `restore` uses and removes it, so live journals are unchanged. An older backup whose chains
don't begin at aircraft 0 needs `--gateway-index` in an empty directory. A host that holds another gateway's journal
[refuses to start](039-changed-layout-starts-blank.md), which covers the remaining older backups and a wrong option.

**Test.** `backup_names_its_gateway`.

**Cost.** None.
