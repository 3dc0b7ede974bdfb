# Bug 920: small steps of frame time misalign a host, and `check` reports a false P5

**Found by** repeating `test_restarts_on_other_wall_clocks_violate_nothing` on loaded cores. One of 28 records had "the safe output began only 46 ms after the last output". The surface's own clock showed 108 ms after its last move.

**Cause.** One host was aligned 82 ms late for the whole flight. A step under 100 ms splits no period, so a session's first offset was applied to an overlap much later. And one overlap alone placed all sessions of a boot. The clause allowed 60 ms.

**Fix.**

- An overlap uses the offsets that both sessions had at the time, and two groups are joined at the weighted median of their overlaps.
- The clause also accepts the time since the last move on the surface's own clock, which needs no alignment.

**Measurements.** The test's machines share one real clock, so the error of each session is known. This is the worst between two concurrent sessions, in the 28 records:

| | Median | Over 40 ms | Worst |
|---|---|---|---|
| Before | 22 ms | 7 | 261 ms |
| After | 16 ms | 1 | 261 ms |

The last is a gateway that lagged under load. We then shifted each host by a random error of up to 480 ms, 12 times for each record. Only this clause gave violations.

**Tests.** `session_is_aligned_by_the_offset_that_a_longer_one_had_at_the_time` and `p5_safe_output_is_not_early_by_the_error_of_a_lanes_alignment`.

The property test in `crates/checker/tests/promises/removal.rs` removes random intervals from the files of up to seven hosts. Its only failures were its own: its wall clock stands still, which made two boots look like one.
