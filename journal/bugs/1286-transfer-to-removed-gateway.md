# Bug 1286: a waiting transfer ends at a removed gateway

**Found by** an independent test. A transfer waited for an aircraft that was off, and `gerrow apply` removed its target meanwhile. The aircraft then had no gateway, and its fuel cut got 503 for good.

**Cause.** The planner sees the aircraft's configurations, and not their tasks. The check for opposed changes (bug 971) had no case for `apply`.

**Fix.** `apply` is refused while a transfer to a gateway that it removes is waiting, or an addition at such a gateway. The independent test showed that case too, and only its script has checked the fix.

**Test.** `apply_is_refused_while_a_transfer_to_a_gateway_that_it_lacks_waits`.
