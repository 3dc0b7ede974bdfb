# Bug 664: a nearly full core does not recover from a stall (open)

**Found by** the measurements of [late-requests.md](../decisions/late-requests.md).

**How it shows.** With shedding off, a core at a demand of 0.8 or more can miss most of its frames long after a stall.

**Cause.** Behind a queue every wake-up has cold caches, so late frames cost more than the core has.

**Attempts.** [late-requests.md](../decisions/late-requests.md) has six changes of the protocol's timers with their figures. The chosen one recovers up to about 0.7 on real cores, and none showed a gain above that. Only dropping work drains the queue, and that is shedding.

**Test.** `p4_nearly_full_core_recovers_from_a_stall_within_two_seconds` in `crates/protocol/tests/scenarios/shared_core.rs` is an expected failure. At 0.9 the modeled core misses over 80% of its frames.
