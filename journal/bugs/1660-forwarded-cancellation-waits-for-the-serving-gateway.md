# A forwarded cancellation waits for the recovery of the gateway that has the command

**Found by.** An independent test of the fix of [bug 1620](1620-cancellation-waits-for-the-receiving-gateway.md). The earlier build has it too.

**Trigger.** Gateway 1 restarts with an open command that has not reached its aircraft. Gateway 0 gets the cancellation before gateway 1 has fetched that aircraft's records.

**Effect.** The cancellation is stored only after the command has been resumed. The release executed, and the cancellation, sent 2 s before the link returned, got 409. Under `/gateways/1` the release was refused.

**Cause.** `forward_to_command` in `crates/gateway/src/http/forwarding/commands.rs` sends the `DELETE` only after a `GET` has named the owner. A starting gateway holds the `GET` of an open command until it has resumed that command. `gerrow cancel` sends its `DELETE` first for that reason.

**Fix.** The look-up that finds the command's gateway asks only for the stored row.

**Cost.** None. A gateway of an earlier build ignores that preference.

**Test.** `system-tests/gateway/test_cancellations_during_recovery.py`.
