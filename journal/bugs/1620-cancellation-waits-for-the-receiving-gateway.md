# A cancellation for another gateway waits for the receiving gateway's own aircraft

**Found by.** An independent test of the fix of [bug 1522](1522-cancellation-waits-for-an-unrelated-gateway.md). The earlier build has it too.

**Trigger.** Gateway 0 has started in the last 5 s. It gets the cancellation of gateway 1's command, whose ID lacks gateway 1's `id_prefix`.

**Effect.** The cancellation is forwarded 4.9 s late if an aircraft of gateway 0 is unreachable, and the release executes meanwhile. It was 1.8 s late with that aircraft reachable. The submission was forwarded at once, and so is a cancellation under `/gateways/1`. Without the start it takes 4 ms.

**Cause.** `forward_to_command` in `crates/gateway/src/http/forwarding/commands.rs` asks the other gateways only after its own has answered 404. `find_command` in `crates/gateway-core/src/leader/requests.rs` holds that answer while any own aircraft is being recovered.

**Fix.** If this replica's journal lacks the ID, every other gateway is asked at once, as only that of the prefix was.

**Cost.** One more read of the journal for each look-up, and up to one more request to each other gateway for a foreign ID.

**Test.** `system-tests/gateway/test_forwarded_cancellations.py`.
