# At the connection limit, later connections displace a fuel cut

**Found by.** A tester.

**Trigger.** The gateway has 4,096 connections, and accepts over 32 more in one burst, as when refused clients reconnect or after a short pause. The limit of 512 for one address takes the same path (not run).

**Effect.** The connection of a fuel cut or a cancellation is closed without a reply, although the reserved ones are free. With over 4,400 clients that reconnect each second and no pause, 2 of 4 cancellations in one run ended so, and 2 to 8% of the refused clients got no 503. Without the trigger: a fuel cut alone at the limit gets 200.

**Cause.** `accept_connections` in `crates/gateway/src/http/mod.rs` aborts the oldest of 32 refusal tasks, also before that has looked at its request. A task that was never polled has no `PendingReply`, and sends nothing.

**Fix.** An eviction no longer aborts the task. It ends the task's waits, and the task then classifies what has arrived by a direct read of the socket. The reply from a destructor is deleted.

**Cost.** None measured. A command whose request arrives only after 32 later connections still gets 503.

**Test.** `system-tests/commands/test_combined_load.py`.
