# Bug 326: a retried fuel cut got no successor after the gateway's own cancellation

**Found by** a model that tested the console, on a gateway with a full disk.

**Cause.** A cancellation withdraws an earlier Retry. The gateway also cancels a command whose commit has failed, and the page took that for an operator's.

**Fix.** Only a cancellation with `cancelled_by` withdraws it. A command that is fetched after the journal's loss lacks that name (bug 112), so within a retry's 10 s it too gets its successor.

**Test.** `test_retry_has_a_successor_if_only_the_gateway_cancelled_the_command`. Script: `retried_cut_dropped_after_full_disk`.
