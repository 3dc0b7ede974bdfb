# Bug 466: after one 503, `uplink` reported an invalid command as unknown

**Found by** a model that tested the clients.

**How it showed.** `set-altitude 99999` got 503 from one replica and 400 from the next. It was repeated for 15 s and exited with 3 (`uplink_reports_invalid_command_unknown`).

**Cause.** Once an attempt might have been accepted, no reply counted as a rejection.

**Fix.** A 409 is final, and so is a 400 for a value outside the action's widest range. Another 400 is still repeated: it can depend on the other setpoints or on a replica's clock, so the first attempt may yet be accepted.

**Tests.** `final_rejection_ends_an_uncertain_submission` and `only_a_conflict_or_a_value_outside_the_widest_range_is_a_final_rejection`.
