# Bug 186: a fuel cut directly behind its re-arm executed without an acknowledgement

**Found by** a model that tested the fixes of the clients. The fix of bug 58 caused it. The only acknowledgement was `DENIED`, for the cut
before the re-arm.

**Cause.** The port took an equal frame behind an acknowledged one for its retransmission, although the journal's log had made it a new
call.

**Fix.** The port does that only for setpoints.

**Test.** `equal_action_that_follows_keeps_its_acknowledgement`. Script: `mavlink_denied_but_executed`.
