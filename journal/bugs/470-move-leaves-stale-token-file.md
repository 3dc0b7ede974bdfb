# Bug 470: a stale token file survived a move that wrote none (one case is open)

**Found by** a model that tested the operator's tools, as a lead. Two single gateways exchanged their machines. Only the first had a token file, and its operator then released cargo through the second.

**Cause.** A start trusted the token file beside any output of `move-data`. That tool writes none if its sources have none, so the machine kept its own.

**Fix.** `move-data` then notes in the marker from which old gateways the host's own file may be, and the first start retires any other ([the invariant](../decisions/token-file-ownership.md)).
Writing an empty token file would have closed a gateway on loopback that never had tokens.

**Test.** `token_file_that_a_move_has_not_replaced_is_kept_only_for_the_same_gateway`. Script: `stale_token_file_survives_move`.

**Cost.** A token file that is copied by hand to a returning machine is retired if it shares a token with that machine's old one. Put it among the sources of `move-data` instead.

**Open.** A model that tested this fix found that a machine which returns under a new name keeps its stale file, if the gateway's current one is lost. A token that was revoked meanwhile then commands.
Retiring it was tried, and caused [bug 481](481-copied-token-files-are-retired-after-move.md). Requiring the last flown layout in its record would still retire any backup of `tokens.json*` from before a change of the fleet,
which has the same files. Expected failure: `readdressed_machine_revives_revoked_token`.
