# Bug 1600: a restarted controller is still `starting` after 40 s (open)

**Found by** the simulator's seed 9502846, which also fails on 35fa57b0: about 10,000 commands, 26% loss on the ground link, slow syncs and frequent restarts.

**How it shows.** The controller has every head and lacks no parent, but its scrub has not ended, so the gateway reports it as `starting`. The only violation is that of the simulator's liveness check.

**Cause, in part.** A trace of the last 4 s shows the scrub's highest mark rising again several times, over a range that it has already read, while its lowest stays. So it is more than the slow scrub of bug 799.
`handle_reply` adds each evicted parent that a refill finds on the disk to `unscrubbed_marks`, also one that the scrub has passed. So one late copy of an evicted record rewinds the scrub to that record.
The test confirms this mechanism. That late copies caused the rewinds of the seed was not traced.

**To try.** Remember which ranges this boot has scrubbed, and add no mark within them.

**Test.** `late_copy_of_an_evicted_record_does_not_rewind_the_scrub` in `crates/protocol/src/controller/log/tests.rs`, an expected failure: the log reads 29,369 records for a chain of 20,000, and exactly 20,000 without the late copy. `gerrow sim --seeds 9502846` shows the effect.
