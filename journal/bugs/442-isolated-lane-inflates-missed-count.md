# Bug 442: an isolated lane raised the count of missed frames, which went back at a failover

**Found by** a model that tested the core under faults. With the gateways and one lane on one side of a partition, `missed_frame_count` went from 0 to about 295, and back to 0.

**Cause.** After [bug 88](088-counters-go-back.md), a lane still counted the frames for which it knew no record. The other two lanes had flown them.

**Fix.** That inference is removed: only the surface's word counts. A new leader also keeps its predecessor's count while it hears only a lane with an older report.

**Tests.** `frames_with_a_record_count_as_missed_only_on_the_surface_s_word` and `safe_state_is_shown_on_the_surface_s_word…` expected the inferred counts, and now expect the surface's.
`new_leader_that_hears_nothing…` covers the failover. Script: `isolated_lane_inflates_missed_count`.

**Cost.** The count stands still while the surface is silent, and catches up when it reports.
