# A release executed after its time to live

**Found by** a model that tested the gateway.

**How it showed.** A new leader's disk reads took 100 ms each, and an inherited release executed 0.5 s after the end of its `ttl_ms` (`release_after_ttl_slow_read`).

**Cause.** The leader read the wall clock before the journal and the monotonic clock after it, and the state machine took both for one instant. Each deadline moved
by the time of the read. A submission had the same order, with a window that only a pause could widen.

**Fix.** Both places read the monotonic clock first and the wall clock directly after it, so a delay can only shorten a time to live.

**Test.** `time_to_live_includes_the_time_in_which_the_summary_was_read`.

**Cost.** None.
