# Bug 464: one lost segment got the latest setpoint refused

**Found by** a model that tested the clients.

**How it showed.** With 1% loss, about one in 150 of sequential `gerrow uplink` setpoints was refused as replaced by a later one (`lost_segment_refuses_latest_setpoint`).

**Cause.** The client subtracts the whole duration of its clock query from the gateway's time. A retransmitted reply put the issue time 200 ms early, before that of the previous setpoint.

**Fix.** For a setpoint it repeats a query that took over 5 ms, at most twice and within a quarter of the time to live, and takes the latest result. Each is a lower bound, so a delayed command still never ranks too late.
Three delayed replies in a row can still cause the refusal, which is then true: the setpoint did not execute.

**Rejected.** The reply's time without the subtraction: a setpoint whose query was delayed on its way would replace one that another operator issued later.

**Test.** `delayed_reply_does_not_backdate_a_setpoint`.

**Cost.** Two more round trips for a setpoint from the command line, on a link of over 5 ms.
