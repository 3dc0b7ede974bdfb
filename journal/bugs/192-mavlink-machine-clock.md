# Bug 192: a replica with a fast clock denied every MAVLink command

**Found by** a model that tested the fixes of the core. With its clock 3 s ahead of its peers', a replica denied a setpoint and a fuel cut.
The replicas' common clock had just been added.

**Cause.** The API checked `issued_at_ms` against the common clock, and the adapter took it from the socket's timestamp, on the machine's.

**Fix.** The adapter converts each arrival time to the common clock, and reads only that clock. The times of re-arms and of the frames in
the journal are therefore comparable between replicas too. Signatures stay on the machine's clock.

**Test.** `arrival_time_is_on_the_clock_of_the_api`. Script: `mavlink_denied_on_replica_with_fast_clock`.

**Cost.** None.
