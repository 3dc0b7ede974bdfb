# After a transfer, a cancellation randomly got 404

An independent test cancelled an executed release at the aircraft's new gateway. The ID had the old gateway's `id_prefix`. 94 of 300 replies were 404 instead of 409.

**Cause.** The fix of bug 989 raced the own reply against the gateway of the prefix. That one keeps the transferred rows, so it answered the look-up with 200, and the cancellation with 404.

**Fix.** The gateway of the prefix takes precedence only if it serves the command's aircraft.

**Limit.** If two gateways have one ID for different aircraft (bug 140), a look-up still finds either.

A third gateway had the same fault: it sent the cancellation to the first gateway that had the row. It now goes on to the next one after a 404.

**Tests.** `test_gateway_of_the_prefix_does_not_answer_for_a_transferred_aircraft` and `test_third_gateway_finds_the_command_of_a_transferred_aircraft`.
