# After a start, a fuel cut waits for an aircraft that is switched off

**Found by.** An independent test of b92710e.

**Effect.** A fuel cut with a client-chosen ID took 3.2 s after the gateway's start, while another aircraft was paused.

**Cause.** Two checks wait for other aircraft's gaps, and only one exempted protective commands.

**Fix.** Both use one condition. The same cut took 0.06 s.

**Cost.** If the cut's ID was used for an aircraft that has not answered yet, it is accepted, as the fault model already says.

**Test.** `fuel_cut_waits_for_no_other_aircraft_after_a_start`.
