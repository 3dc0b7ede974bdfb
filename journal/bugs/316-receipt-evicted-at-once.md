# Bug 316: a controller sent a command after it had seen it confirmed

**Found by** the simulator, seed 3533. It is a regression of the fix for bug 103. The actuator suppressed each duplicate.

**Cause.** The log's memory kept each chain's 512 highest settled records. A command had waited 9.9 s in the gateway's queue, while hundreds of later ones were refused. So its receipt was evicted as it arrived, and
the next frame's bindings opened the command again.

**Fix.** Each chain's last 128 receipts stay in memory, whatever their sequence numbers. Evicting only by the order of arrival was rejected: a refill of old records would then push out the newest.

**Tests.** `receipt_stays_in_memory_although_all_other_settled_records_are_newer`, and the seed in `.ci/fixed-seeds.txt`.
