# Bug 79: a safe or dead surface was shown as `flying`

**Found by** a model that tested clients' histories under faults, and another that tested flight. With the lanes cut off from the surface,
or all devices dead, the status had no alert.

**Cause.** A lane ignored the age of the surface's last report, and counted its own applications as outputs. The gateway preferred any lane
that said it was flying.

**Fix.** A lane takes a report's age from the surface's own frame in it. From 15 frames it asks for a new one in each frame, and from 30 it
reports the surface as silent and safe, which is also stored as an event. Such a lane is `faulty`. If no lane hears the surface, the mode is
`safe_state` with that cause, and the status has no output.

`unreachable` would be the more literal mode, but it ends the MAVLink heartbeats, and a ground station could then not cut the fuel. Stopping
the outputs would make `safe_state` always true, at the price of the flight.

**Test.** `p5_aircraft_whose_surface_has_stopped_is_not_shown_as_flying`. Scripts: `flying_in_safe_state`, `cut_surface_reported_flying`,
`dead_devices_reported_flying`.

**Cost.** One more request after a lost report. While the surface is silent, frames that had a record are not counted as missed; its next
report settles them.
