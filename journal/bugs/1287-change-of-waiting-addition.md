# Bug 1287: `park` and `deploy` skip an aircraft whose addition waits

**Found by** an independent test. While a host was down, both exited with 0, and the aircraft later started unparked and with the hosts' executable.

**Cause.** The planner took an aircraft without a configuration for another gateway's.

**Fix.** A change that names such an aircraft is refused. A deployment to all aircraft still leaves it out, like one that is added later.

**Test.** `aircraft_whose_addition_waits_cannot_be_parked`.
