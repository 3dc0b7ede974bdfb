# Bug 47: a restore revived a revoked token

**Found by** a model that tested the operator's tools. After a restore on three emptied replicas, a token that was revoked after the backup
released cargo.

**Cause.** The backup holds the replicated set of tokens, and the replicas wrote new token files from it.

**Fix.** The replicated value names the epoch in which it was last merged. In a later epoch, which any restore or loss of a majority's
memory starts, the first merge drops its operators and keeps its revocations. The token files and the running replicas then add the
operators again. The value stays, so a gateway on loopback goes on requiring a token.

**Rejected by reasoning.** Deleting the value in `restore` opens a gateway on loopback to everyone. Editing it there changes the state
machine outside Raft: a replica that catches up from the log then has another value, and every later compare-and-swap has another result on
it.

**Test.** `restored_backup_revives_no_revoked_token` (tests/replicas/tokens.rs). Script: `restore_revives_revoked_token`.

**Cost.** If all three token files are lost, so are the operators: put a current file back, or add them again. A token file from before the
revocation, with no newer one left, still revives the token, since nothing then remembers the revocation.
