# Bug 81: absent or intermittently invalid samples raised no alert

**Found by** a model that tested a control engineer's tasks. Two of three drivers returned no measurement, or one returned NaN once a
second.

**Cause.** A sensor's health came from the flags of the one record in a heartbeat, and an absent sample sets none.

**Fix.** A lane reports each flag for 75 records, and a sensor that 50 records in a row lack.

**Test.** `running_sensor_whose_samples_reach_no_output_is_faulty` and `sensor_with_one_invalid_sample_a_second_stays_faulty`. Scripts:
`dead_transducers_no_alert`, `intermittent_invalid_no_alert`.

**Cost.** A sensor is shown as healthy 1.5 s later after a fault.
