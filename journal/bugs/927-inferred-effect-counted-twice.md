# Bug 927: `check` reports a second execution of a setpoint that executed once

**Found by** an independent test of the fix of bug 1020, with two power losses around a setpoint that was bound twice.

**Cause.** The checker counted an effect that it had only inferred from the lanes. A gap hid the event that retracts it.

**Fix.** An inferred effect does not count beside an acknowledgement or a claim.

**Limit.** Two inferred effects still count as two executions. That is older, and was seen once.

**Test.** `p2_inferred_effect_and_acknowledgement_of_a_later_binding_prove_no_second_execution`.

`p2_two_inferred_effects_around_a_gap_prove_no_second_execution` is the expected failure of the limit.
