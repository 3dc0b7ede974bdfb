# Bug 291: a frozen sensor was not flagged beside two of unequal rate or phase

**Found by** a model that tested the laws and their tools. It is another case of [bug 89](089-frozen-beside-slow-sensor.md). The median still protected the law, and there was no alert.

**Cause.** Each frame in which a second sample repeated cleared the count of repetitions.

**Fix.** The count is of rounds, and a round lasts until every other present sensor has changed. A sensor that returns from an absence with its old sample clears the count, or lost datagrams of a second constant
sensor would add up. This is revision 3 of the selection. Its flags share the count's byte, so older records replay with the same state.

**Rejected.** Counting frames in which no other sample was more than one frame old covers 25 Hz, and no slower sensors out of phase.

**Test.** `frozen_sensor_beside_two_of_any_rate_and_phase_is_left_out`. Script: `frozen_sensor_beside_unequal_rates`.

**Cost.** A sensor whose whole sample stays constant through 10 changes of both others is flagged, however far apart those are.
