# Bug 480: a start with `token_file` adopted another fleet's `tokens.json`

**Found by** a model that tested the [new rule for token files](../decisions/token-file-ownership.md). Once that key was removed, the other fleet's operator released cargo. Commit 70308360 has it too.

**Cause.** Only the file in use was retired, but the new record covered both.

**Fix.** The default file is retired too.

**Test.** `default_token_file_is_retired_although_the_new_fleet_configures_another`. Script: `configured_token_file_adopts_foreign_default_file`.
