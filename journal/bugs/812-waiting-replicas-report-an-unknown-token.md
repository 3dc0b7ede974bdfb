# Two empty replicas report an unknown token instead of the absent replica

It was a known issue: `gerrow status` printed "the token is unknown or revoked (HTTP 401)".

**Cause.** `/v1/gateway` and `/metrics` judge a token by what the replica last knew, so that they work without a majority. An empty replica knows none.

**Fix.** They do so only for a token that the replica has seen, as valid or as revoked. Any other waits for the current list, as on every other path, and gets the 503 that names the absent replica.

**Test.** `test_status_names_the_replica_for_which_two_empty_ones_wait`.
