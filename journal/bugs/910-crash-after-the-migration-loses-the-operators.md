# A crash in the first start after an upgrade leaves a single gateway without operators

An independent test killed the gateway as soon as its journal was migrated. Every request then got 401 until `gerrow token import`.

**Cause.** The token file is imported only by the start that migrates the journal, and only that process's memory said so.

**Fix.** That start first creates the file `token-import-due`, and deletes it after the import, before it checks any token.

**Test.** `test_operators_outlast_a_crash_after_the_migration`.
