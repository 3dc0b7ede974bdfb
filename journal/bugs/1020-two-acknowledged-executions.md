# Bug 1020: `check` passes two acknowledged executions of one ID

**Found by** an independent test of b92710e, in which the airframe's host had lost its record of the first execution.

**Cause.** A gap excused each acknowledgement by itself. The checker compared only effects with each other and with the outcomes.

**Fix.** An acknowledgement, or an actuator's claim, stands for an effect that a gap hides. Two bound frames violate P2, and so does an acknowledgement beside another final state. We assumed that no new false violation was possible, which bug 927 disproved.

**Tests.** `p2_two_acknowledged_frames_prove_two_executions_whichever_a_gap_hides` and `p2_acknowledgement_contradicts_a_refusal_also_if_a_gap_hides_the_effect`.
