# Bug 281: `uplink --id` said "not accepted" after a timeout of its body

**Found by** a model that tested the clients. The link stalled for 2.2 s inside the retry of an executed release, and the exit code was 2. It is another case of [bug 66](066-uplink-retry-exit-code.md).

**Cause.** The client took every 400 as the gateway's judgment of the command. A late body is a 400 too, and so are some replies of a proxy.

**Fix.** With `--id`, those two replies are repeated like any failure of the link. The status stays 400, since the manual promises that.

**Test.** `retry_is_rejected_only_by_a_gateway_that_has_read_it`. Script: `uplink_retry_slow_body`.
