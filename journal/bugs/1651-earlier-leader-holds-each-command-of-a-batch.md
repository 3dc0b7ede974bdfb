# A batch's fuel cut expires at a leader of an earlier build

**Found by.** An independent test of the fix of [bug 1523](1523-holds-of-a-batch-add-up.md), which caused it.

**Trigger.** The leader runs 35fa57b0, and an upgraded follower gets a batch whose commands ahead of a fuel cut find no slot.

**Effect.** Each costs the cut 0.5 s. Behind 24 it expired after 12.2 s. In the other three combinations of builds the batch took 0.5 s.

**Cause.** `submit_queue` (`crates/gateway/src/http/batch.rs`) no longer subtracts the elapsed time from `protective_waiter`. An earlier leader ignores `Successors::age`, and performs one request of each message.

**Fix.** The first request of each message has the remaining time again.

**Cost.** A current leader counts that time twice for this request, which only shortens its hold.

**Test.** None, since `system-tests/build-releases` doesn't build 35fa57b0.
