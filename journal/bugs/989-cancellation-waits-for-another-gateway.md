# A cancellation waited for a gateway that did not have the command

An independent test cancelled gateway 1's command through gateway 0, just after that one's restart. It took 1.84 s instead of 4 ms.

**Cause.** A replica asked the other gateways only after its own 404, which needs a leader and a finished recovery.

**Fix.** It asks the gateway whose `id_prefix` the ID has at the same time.

**Limit.** An ID without a prefix still waits. So does a client with a token while the gateway that it asks has no majority.

**Test.** `test_command_is_found_by_its_prefix_while_this_gateway_has_no_leader`.

**Regression.** The fix caused [bug 995](995-old-gateway-answers-after-a-transfer.md).
