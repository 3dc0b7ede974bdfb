# The merged stream replays a state from before a transfer

**Found by.** An independent test.

**Effect.** A release was `unknown` at its aircraft's transfer, and then `lost`. Each later replay had both rows, in either order.

**Cause.** The old gateway keeps the open row. Look-ups and the history hid it, and the stream did not.

**Fix.** A replay skips a row that is not final if its aircraft has left.

**Cost.** While the new gateway is unreachable, a replay lacks such a row.

**Test.** `test_old_gateway_replays_no_state_from_before_a_transfer`.
