# Bug 59: another client's release was accepted after the journal's loss

**Found by** a model that tested the clients. The second client got `ACCEPTED`, and nothing was released.

**Cause.** A recovered command had no operator, and that counted as the caller's.

**Fix.** A repeat gets `ACCEPTED` only if the command names the caller. Recovered commands now keep their operator; one of an earlier
release is denied as executed for an unknown client.

**Test.** `test_another_clients_release_is_denied_after_the_loss_of_the_journal`. Script: `mavlink_recovered_attempt`.

**Cost.** None.
