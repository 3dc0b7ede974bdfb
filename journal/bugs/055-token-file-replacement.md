# Bug 55: replacing a damaged token file revoked every operator

**Found by** a model that tested the clients. Moving a damaged file away and running `gerrow token add`, as the gateway advises, revoked the
other operators on all replicas.

**Cause.** Every operator that a new file lacked counted as removed by an edit, unless the poll had seen the file absent.

**Fix.** Only a file whose checksum is absent or wrong is an edit. One that `gerrow token` wrote lists its revocations, so an old copy
revokes nothing either.

**Test.** `only_an_edit_revokes_the_operators_that_a_file_lacks`. Script: `token_file_replacement`.

**Cost.** None.
