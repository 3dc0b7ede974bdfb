# Bug 651: the safe state after a restart of the surface's machine was in no counter

**Cause.** [Bug 393](393-power-cut-inflates-missed-count.md) made a start without proof of its last output begin a new counter, at its first output. An aircraft that then stayed in the safe state counted nothing.

**Fix.** The surface counts its timer's ticks from its start, and reports them once a lane has told it the frame number, which dates the counter. The count does not use frame numbers, since a lane's can lag or jump.
An aircraft that has never had an output still counts nothing. The frames before the start stay uncounted, for the reason of bug 393.

**Tests.** `safe_state_after_a_start_without_proof_is_counted_before_and_after_its_first_output` fails without it. `surface_counts_no_applied_frame_as_missed_after_a_power_cut` now expects the two frames after the start, and not 0.
