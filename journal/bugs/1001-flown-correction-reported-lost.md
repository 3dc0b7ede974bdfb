# A setpoint that the aircraft flies is reported `lost`

**Found by.** An independent test of b92710e.

**Effect.** The law fails with a setpoint, and the surface misses the actuations of 0.4 s while the correction goes out. The aircraft flies the correction, which ends as `lost`.

**Cause.** A correction names an epoch in which the surface has not moved. Any record of that epoch can be the first output, and the surface lists only the setpoints of that record's last 5 frames.

**Fix.** Until a report shows an output in the epoch, a lane accepts no record that drops a new setpoint from `recent`. The lock expires, and the gateway signs the setpoint for the next epoch.
A check in the surface was rejected: the summary can't show a setpoint that a later one of the same setting has replaced.

**Cost.** Such a correction takes another epoch and two more ground round trips.

**Test.** `p2_corrections_have_true_outcomes_although_the_surface_misses_their_records`. Its first version passed without the fix, because the harness's device filter does not see actuations. The trigger was not repeated on real processes.
