# A client's clock lead hid a delayed first attempt

**Found by** a model that tested the fixes of commands.

**How it showed.** With a clock 0.95 s ahead and a gateway that restarted on an empty disk within that time, a delayed first attempt released the cargo again, or undid a later
heading (`delayed_first_attempt_with_clock_lead`).

**Cause.** [The fix for delayed attempts](025-delayed-first-attempt.md) took any issue time after the start as proof that the request was sent after it. A setpoint's order was
checked only at its acceptance, before the fetch.

**Fix.** A request that was issued within the permitted lead of the start waits for its chain, like one without an issue time. The driver gives the lead; the simulated client's clock
is exact, so the harness gives none. A fetched setpoint also rejects the unsigned ones that it supersedes.

**Test.** `generated_id_within_the_clock_lead_of_the_start_waits_for_the_setpoint_that_supersedes_it`.

**Cost.** A generated ID from the first second after a start waits up to 1 s more, if its own actuator has a gap.
