# `explain` omits an exclusion or a fault that is over five minutes old

**Found by** a model that tested the flight record and its tools.

**Cause.** It read only the 15,000 frames before its subject.

**Fix.** `explain --frame` reads the aircraft's record from its start. So does `explain --command` for a scenario, which had the same mistake with faults; a service's
record has none. Stalls that are long past are dropped on the way, since each event scans the selection.

**Test.** `explain_shows_an_exclusion_and_a_fault_of_any_age`.

**Cost.** The time grows with the aircraft's record before the frame. The manual's 0.4 s for a command in a simulated 10-hour flight no longer holds, and is removed.
