# `gerrow check` ranks an inherited submission after later ones

**Trigger.** A gateway is killed with open commands, and the tail of its record is lost. A later leader records such a submission after one with a higher position.

**Effect.** A false violation of P3: "executed before ..., which was accepted earlier". The commands had executed in the order of their positions.

**How it was found.** `test_restarts_on_other_wall_clocks_violate_nothing` failed once in CI, and its record was not kept. About 180 runs of it, most cut to their first 15 s, passed.
A variant with random seeds, more restarts of all machines and a command every 30 ms failed with the same message, and its record showed this cause. The guess that CI's failure had this cause
was probably wrong: [821](821-frames-compared-across-a-step.md) fits it better.

**Cause.** Up to b92710e, a gateway that had lost its journal counted positions anew, so the checker began a new run of positions at any lower one after a gateway's start.
Positions now follow the aircraft's frames, and never repeat. The inference had outlived its reason.

**Fix.** From version 5 of the record on, the rank is the position. That is stricter: it also reports an order that a new run used to excuse.
Test: `p3_submission_that_a_new_leader_records_late_keeps_its_position`.
