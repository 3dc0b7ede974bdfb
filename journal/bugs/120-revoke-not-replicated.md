# Bug 120: `gerrow token revoke` reported success before any replica knew

**Found by** a model that tested the operator's procedures. On a machine whose replica was down, or whose file the service could not update,
it exited with 0 and the token still released cargo. A new token also got 401 elsewhere for 0.4 s.

**Cause.** The command changed the local file only, and knew only that file's hashes.

**Fix.** The gateway listens on an abstract Unix socket that is named after its token file. `gerrow token` gets the replicas' tokens there
before its change, and waits afterwards until their journal has the change. A marker beside the file says that it is replicated, so an
unconfirmed revocation exits with 3. Both ends check the other's user.

**Rejected by reasoning.** A file in which the replica confirms was the first plan. It fails where the service can't write the directory,
which is the second case of the script.

**Test.** `token_change_applies_at_every_replica_when_the_command_returns` (tests/replicas/tokens.rs). Script: `revoke_is_not_replicated`,
with `--unwritable`.

**Cost.** A revocation on a stopped replica's machine exits with 3, also when all replicas are stopped. The command must run in the
gateway's network namespace to be confirmed.

The first version read the result from a follower's own journal, which could still lack the merge, so a confirmed revocation sometimes
exited with 3. It now waits until that journal is current.
