# Bug 424: `move-data` gave a gateway another gateway's revoked operator

**Found by** a model that tested the fixes of the operator's tools. A machine left gateway 0, where an operator was then revoked. It became a replica of gateway 1, but was down during that flight.
After the next move, the revoked token released cargo through gateway 1.

**Cause.** Only a start retires operators ([bug 330](330-reused-machine-revives-revoked-token.md)). `move-data` took each token file for one of its host's gateway in the last layout that had flown.

**Fix.** `move-data` follows the host through the layouts since its last start, or through all if it has no data. If it has left its gateways in one, only its revocations are taken.

**Tests.** `move_takes_no_operator_from_a_host_that_has_not_started_since_it_left_a_gateway`. Script: `move_data_revives_token_of_unstarted_replica`.

**Cost.** A single gateway whose machine has lost `data/`, and once had another gateway index, loses its operators in a move with `--allow-missing`. `move-data` names that machine.
The layouts don't show a machine that comes from another fleet and has never started, but its missing data stops the move unless that option is given.
Neither applies once the sources include [the token file's record](../decisions/token-file-ownership.md).
