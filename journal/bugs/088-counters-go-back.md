# Counters went back

**Found by** a model that checked the clients' history under faults.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `missed_frame_count_decreases` | `missed_frame_count` fell. | A lane that got no report counted frames as missed that had moved the surface. | It counts only those that the surface has confirmed, or that had no record. | `frames_with_a_record_count_as_missed_only_on_the_surface_s_word` |
| `replica_counters_reset` | A replica on an empty disk exported `gerrow_commands_total` as 0. | `/metrics` read the local journal before the catch-up. | A replica exports the journal's counts only while it is healthy. | `empty_replica_exports_no_command_counts_before_it_has_caught_up` |

The same model saw two related things once. Neither was reproduced on real processes, and both follow from the code.

- The status's `frame` went back by up to 26. It is a lower bound that a delayed heartbeat lowers. A replica now shows no lower frame than before, unless the estimate falls by over 2 s, as when the
  aircraft's time goes back (`shown_frame_goes_back_only_with_the_aircraft_s_time`). Two replicas can still differ by their latest relayed statuses.
- A safe state between two scrapes left no gauge at 1. `gerrow_aircraft_unacknowledged_alert` now shows the latch.

**Cost.** A replica whose disk has stalled exports no command counts. The other two do.
