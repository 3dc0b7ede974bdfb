# Bug 793: over HTTP, an engine restart executed after a fuel cut that was issued later

**Found by** the outside check, in 19 cases. A restart whose request was delayed or retried followed the cut, and the engine ran again.

**Cause.** The manual promises `supersedes` for every request, and only MAVLink's tickets and the console's counters enforced it. The gateway compared `issued_at_ms` only among setpoints.

**Fix.** It keeps the latest issue time of every action, and refuses a command that one of them replaces. The journal's summary already had the recent fuel cuts, so a new leader needs no further state.
A request without `issued_at_ms` counts as issued at its arrival, as a setpoint does.

**Test.** `p3_restart_that_was_issued_before_an_accepted_fuel_cut_is_refused_by_any_leader`.
