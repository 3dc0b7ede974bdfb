# Bug 80: a lane's old report was shown as the present

**Found by** a model that tested flight, and another that tested clients' histories under faults. A lane without reports made the status
show a replaced setpoint. One that resumed from a pause recorded a safe state that had ended.

**Cause.** The gateway took the lane that it had heard last. A lane believed any report that it found waiting.

**Fix.** The gateway ranks the lanes by the epoch and frame of their summaries. For 5 frames after its own pause, one of three lanes enters
the safe state only on a report of the last frame.

Ignoring every old safe report was rejected: a surface that has itself stalled reports a frame that lags, and a single lane would then miss
a true safe state.

**Test.** `status_has_the_newest_summary_whichever_lane_was_heard_last` and
`p5_safe_state_whose_report_waited_through_a_pause_is_not_recorded`. Scripts: `stale_lane_shows_old_setpoint`.
