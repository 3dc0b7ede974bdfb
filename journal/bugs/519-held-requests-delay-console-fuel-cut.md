# Bug 519: three unanswered requests held the console's fuel cut

**Found by** a model that read the console's code. With a setpoint for three other aircraft unanswered, the cut reached the gateway 3.8 s after its confirmation.

**Cause.** The cut had the highest priority for the tab's three request slots, but a request keeps its slot until its timeout.

**Fix.** A fuel cut's request takes no slot. It still waits up to 1.5 s for its own aircraft's earlier commands.

**Test.** `test_fuel_cut_does_not_wait_for_unanswered_requests_of_other_aircraft`. Script: `held_requests_delay_fuel_cut`.
