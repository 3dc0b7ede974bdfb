# Bug 181: a setpoint got the result of an equal call that was given up

**Found by** a model that tested the fixes of the clients. The fix of bug 57 caused it. After A, which was never acknowledged, and B, the
retransmission of a second A got `ACCEPTED` and did not execute.

**Cause.** A later setpoint was looked for only if the call had been acknowledged.

**Fix.** It is looked for at every retransmission. While the first frame still waits for its result, the retransmission is ignored.

**Test.** `call_that_was_given_up_gives_no_result_to_an_equal_one`. Script: `mavlink_given_up_call_result`.
