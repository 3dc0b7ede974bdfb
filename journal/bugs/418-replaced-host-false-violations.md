# Bug 418: `check` reported false violations after a machine was retired

**Found by** a model that tested the operator's tools. One change replaced a host and raised the number of hosts. Neither flight had a fault.

**Cause.** The remaining machines' earlier records were read, and the retired machine's processes seemed to have recorded nothing. A replacement marks the time before its start as a gap only in a fleet of the same size.

**Fix.** Each share of a smaller fleet's flight that no directory has is a gap with the cause `host_missing`, until the next larger fleet starts. Leaving that flight out would have hidden its commands from `explain`.

**Test.** `retired_hosts_share_of_a_smaller_fleets_flight_is_a_gap_until_the_next_flight`. Script: `replaced_host_false_violations --two`.
