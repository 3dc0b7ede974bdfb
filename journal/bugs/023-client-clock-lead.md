# An older setpoint undid a newer one when the client's clock led

**Found by** two models, which tested the gateway and clients' histories.

**How it showed.** With no fault, heading 200 with `issued_at_ms` 900 ms ahead executed, and heading 100 with 800 ms then executed after it
(`superseded_setpoint_clock_lead`).

**Cause.** A row had one time, `min(issued_at_ms, received_at_ms)`. That is right for the time to live, and the order compared the next request's unclamped
time with it. The guard against a wall clock that has stepped back also ignored any time after the present, although the API allows 1 s.

**Fix.** A command keeps both times in its [origin](024-issue-time-forgotten.md). The order uses the client's, the time to live the earlier one, and the
guard allows the API's lead. The same code had a second fault: one time from before a step back stayed the maximum, so no setpoint was ordered until the clock
had caught up. Such a time is now dropped.

**Tests.** `client_s_clock_lead_orders_setpoints_and_does_not_prolong_the_time_to_live` and `issue_time_from_before_a_step_of_the_clock_hides_no_later_one`.

**Cost.** None of its own.
