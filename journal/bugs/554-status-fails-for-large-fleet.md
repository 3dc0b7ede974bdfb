# `status` failed for a gateway of 5,000 aircraft

**Found by** a model that tested the clients.

**How it showed.** `gerrow status` said "cannot reach the gateway" (`status_fails_for_large_fleet`).

**Cause.** `/v1/aircraft` has 2.4 KB for each unreachable aircraft, and exceeded ureq's default body limit of 10 MiB.

**Fix.** The limit is 1 GiB. The reply must still arrive within the client's timeout of 3 s.

**Test.** `reply_over_10_mib_is_read`.
