# Bug 303: `gerrow token revoke` exited with 0 on a machine that was down since the upgrade

**Found by** a model that tested the operator's procedures, after one that tested the clients had read it. The running replicas still
released cargo for the token.

**Cause.** With no gateway to ask, the command took a missing `tokens.json.replicated` for proof that there are no replicas. 829db40 wrote no
such marker, and a copied token file has none.

**Fix.** Exit code 0 without a gateway now needs proof. `tokens.json.tracked` is written with a new token file, and by a single gateway at its
start. Without it the command exits with 3.

**Test.** `file_counts_as_unreplicated_only_if_this_release_has_created_or_used_it`. Script: `revoke_before_first_upgraded_start`.

**Cost.** A revocation for a stopped single gateway exits with 3 too, until its first start after the upgrade. The token is revoked all the same.
