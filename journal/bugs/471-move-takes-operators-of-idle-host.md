# Bug 471: `move-data` took the stale operators of a host that had flown without a gateway

**Found by** a model that fixed [bug 428](428-move-after-restore-drops-current-operators.md), by reading. A replica left gateway 0, flew as an onboard host, and joined gateway 1 while it was down.
After the next move, gateway 0's operator released cargo through gateway 1.

**Cause.** The fix of bug 424 followed a host through the layouts since its last start. A start without a gateway retires nothing, and hid the departure before it.

**Fix.** It follows the host from the last layout in which it had a gateway.

**Test.** `move_takes_no_operator_from_a_replica_that_has_not_run_its_gateway`. Script: `stale_token_file_survives_move --idle`.
