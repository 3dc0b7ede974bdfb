# Bug 283: after a restore, a stale token file let a revoked token in

**Found by** a model that tested the operator's tools, in 6 of 12 starts. One replica had been down during the revocation. All journals were then replaced by an older backup, and that replica released cargo for the token.

**Cause.** The fix of [bug 47](047-restore-revives-token.md) lets only token files vouch for operators in a new epoch. But each replica answered as soon as it had merged its own file.

**Fix.** In a new epoch the replicated value lists the replicas whose files are awaited, and no token is checked until that list is empty. The last replica is given up after 1 s, since it may be down. The list is left out
of the stored value once it is empty, so a settled value is what it was.

**Test.** `stale_token_file_vouches_for_nobody_after_a_restore_until_a_second_file_is_merged`. Script: `restore_accepts_revoked_token_before_merge`.

**Cost.** After a restore, and at the first token, requests wait up to 0.2 s more, or 1 s with a replica down. They get 503 if two token files are unreadable at that time.
A revocation that only one file has, on a replica that stays away, is still lost with the journals.
