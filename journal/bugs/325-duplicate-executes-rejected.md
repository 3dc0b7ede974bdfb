# Bug 325: a tab showed `rejected` for a release that its duplicate had executed

**Found by** a model that tested the console. The tab was duplicated while the first attempt was on its way. That got 400 for a late body, and the duplicate's repeat executed.

**Cause.** `rejected` is the tab's own verdict, and it was as final as the gateway's.

**Fix.** The page looks a rejected ID up until a request that began after its expiry gets 404, and the gateway's record replaces the verdict.

**Test.** `test_p2_rejected_command_shows_its_execution_by_a_duplicate_of_the_tab`. Script: `duplicate_executes_rejected_release`.
