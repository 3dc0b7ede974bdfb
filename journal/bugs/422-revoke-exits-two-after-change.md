# Bug 422: `token revoke` exited with 2 after it had revoked

**Found by** a model that tested the operator's tools, as a lead. Exit code 2 means that nothing was changed.

**Cause.** The directory's sync follows the replacement of the file, and its failure was reported like an earlier one.

**Fix.** `revoke` and `add` then exit with 3, and say that the file has the change and that a power cut may undo it.

**Test.** `revocation_exits_with_2_only_if_the_file_is_unchanged`. Script: `tool_ignores_io_error --revoke`.
