# A pause of the airframe left hundreds of setpoints `unknown`

**Found by** a model that tested the core under load.

**How it showed.** Under 40 headings a second the airframe paused for 25 s. About 620 stayed `unknown` for good (`closure_backlog_leaves_unknown`).

**Cause.** The surface remembers its last 64 executions, which was meant to equal the commands in flight. But an expired command leaves the queue before its outcome is
known, so the gateway went on signing. Afterwards 64 new setpoints executed before it had asked about the old ones.

**Fix.** The gateway signs a setpoint only while fewer than 64 have been signed since the oldest for which the surface has not answered. So no outcome is evicted before it has been
read. Any receipt counts as an answer, also one that still needs the controllers' word; otherwise a dead controller would stop all setpoints. A setpoint that waits in this way
for an unresponsive surface is refused after 1 s if another actuator's command is behind it. A surface that flies and [confirms nothing](191-failing-disk-blocks-setpoints.md) gets a timeout.

**Test.** `setpoint_is_not_signed_while_it_could_evict_an_outcome_that_the_gateway_lacks`.

**Cost.** After an outage with 64 setpoints in flight, the next waits for one ground round trip.
