# Bug 307: a marked retransmission of a MAVLink fuel cut executed after a re-arm

**Found by** a model that tested the fix of [bug 210](210-copy-on-slower-link.md). Its link delayed it until 0.6 s after the re-arm.

**Cause.** The rule of [bug 211](211-mavlink-rearmed-cut-dropped.md), that a cut 0.4 s after its re-arm is new whatever its sequence
number, ignored `confirmation`.

**Fix.** It applies only with `confirmation` 0. There it must stay: such a frame equals the first cut of a program's next run.

**Test.** `delayed_retransmission_of_a_fuel_cut_is_not_the_next_attempt`. Script: `mavlink_delayed_fuel_cut_retransmission`.

**Cost.** If a new run's first cut is lost, its retransmission can be rejected, and the retry executes.
