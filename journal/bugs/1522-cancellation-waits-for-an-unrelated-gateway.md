# A cancellation or a batch's fuel cut waits for an unrelated gateway

**Found by.** A tester.

**Trigger.** Gateway 1 pauses. Gateway 0 then gets the cancellation of a client-chosen ID of gateway 2, or a batch with a fuel cut for its own aircraft and a command for an unknown one.

**Effect.** The cancellation or the cut is submitted 1.2 to 1.4 s late, when the connection to gateway 1 fails. Without the trigger: the cancellation takes 4 ms.

**Cause.** `forward_to_command` in `crates/gateway/src/http/forwarding/commands.rs` takes the look-ups' replies in the gateways' order (`FuturesOrdered`). `split_batch` in `batch.rs` of that directory waits for every owner before it submits any part.

**Fix.** The look-ups are taken in the order of their replies. A batch submits the parts with a known owner while it searches for the others.

**Cost.** A batch can reach one gateway in two requests.

**Test.** `system-tests/gateway/test_other_gateways_outage.py`.
