# One lost packet during the move of a sensor causes a safe state

**Found by.** An independent test of the second fix of [bug 970](970-move-on-a-long-link.md).

**Trigger.** A channel and its sensor move off a host that only the gateway has lost. The gateway's delivery to one of the other channels' hosts is late, and one TCP packet between those two hosts is lost.

**Effect.** The aircraft entered the safe state in 8 of 10 runs, with 6 to 11 missed frames. Without the loss it missed at most one frame, in 5 runs.

**Cause.** `push_configurations` in `crates/fleet/src/supervisor/gossip.rs` makes one TCP exchange. A retransmission takes at least 200 ms, and the channels may disagree about the old sensor for only 100 ms.

**Test.** `system-tests/operations/test_lossy_fences.py`.
