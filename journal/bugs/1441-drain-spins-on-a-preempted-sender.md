# The recorder's drain can spin at real-time priority

Found by reading, as the same kind as bug 1400, in which the device process spun for 870 ms. It was not seen in a run.

**Cause.** On a dense host the drain has real-time priority. It polled two of the standard library's channels, for the supervisor's own events and for empty batches, whose senders have normal priority.
A receiver spins while a sender is between reserving a slot and writing it, and the spinning drain can keep that sender from its core.

**Fix.** Both are vectors under a mutex, which the drain only tries to lock. It then takes the events in its next pass, or allocates a batch. Only its last pass waits.

**Test.** `drain_waits_for_no_sender_and_takes_its_event_later` in `crates/fleet/src/supervisor/collector.rs`. It holds the locks in place of a preempted sender, so it can't run on the earlier code.
