# `move-data` calls an intact log missing

**Found by** a model that tested the fixes of the operator's tools, in that for [changed layouts](039-changed-layout-starts-blank.md).

**How it showed.** After a start that some hosts refused, `move-data` went on only with `--allow-missing`.

**Cause.** A host that did start had retired its log, where `move-data` didn't look. It also took the empty directory of a controller without entries
for a missing log.

**Fix.** It counts both.

**Test.** `move_carries_the_tokens_and_finds_a_retired_log`, and the script `move_data_ignores_retired_log`.

**Cost.** None.
