# One aircraft's fetch blocked another's fuel cut

**Found by** a model that tested the connectors.

**How it showed.** After a restore, the gateway fetched 12,000 setpoints of aircraft 0. A fuel cut for aircraft 1, which had no gap, expired over MAVLink and timed out
with `uplink --id` (`other_aircraft_fetch_blocks_fuel_cut`).

**Cause.** Every absent ID was held for 5 s while any aircraft fetched, in case it came back from there. The adapter was held three times in a row, and the command line gave
up sooner and was held anew. The hold proved nothing, since the ID was accepted after it.

**Fix.** A submission waits for other aircraft only in the first 5 s of an epoch, and an ID that names its actuator never does. Only a plain look-up is held during a long
fetch.

**Test.** The script. The hold is in the driver, which only real processes run, and the fetch must outlast the epoch's first 5 s.

**Cost.** See [the reuse of an ID](031-id-reused-during-gap.md).
