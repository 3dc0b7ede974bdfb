# Unreadable files of tokens and revocations counted as empty

**Found by.** A reading of the code for I/O errors that are taken for absence.

**Effect.** An unreadable `revoked-tokens` was ignored without a warning, and the next revocation overwrote it. With a stale journal, a revoked token was then valid for good.
An earlier release's `tokens.json` that could not be used at the upgrade was imported as an empty list, and never again.

**Fix.** The gateway names an unreadable `revoked-tokens`, and reads it again every 10 s. A write first renames it to `revoked-tokens.damaged-N`, which still counts.
The import of a single gateway waits until `tokens.json` is repaired or removed, and requests get a 503 that says so. Elsewhere only that file's revocations count, and they are read in the background.

**Rejected.** Refusing every token while `revoked-tokens` is unreadable. One bad sector in a second copy would then block every fuel cut.

**Cost.** `gerrow token add` also waits for that import. While the journal is stale and the file is unreadable, a revoked token works, as it does when every copy is rolled back.

**Tests.** `test_unreadable_file_of_revocations_is_kept_and_read_again`, `test_upgrade_waits_for_a_token_file_that_cannot_be_used` and `unreadable_file_is_reported_and_kept_and_counts_once_it_is_readable`. The background read of `tokens.json` has no test.
