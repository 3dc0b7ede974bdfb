# Bug 89: the law followed a frozen sensor beside a slower one

**Found by** a model that tested a control engineer's tasks. With sensors at 25 Hz and one dead, the alert blamed the healthy one.

**Cause.** A frame in which no sample changed cleared the count of repetitions. The prediction then stayed with the frozen sample, so the
healthy sensor became a suspect.

**Fix.** Such a frame leaves the count as it is. When a sensor is found frozen and one is left, the prediction and the suspects start anew
from that one. This is revision 2 of the selection; older records replay with theirs.

**Test.** `frozen_sensor_beside_one_slower_sensor_is_left_out` and `slow_sensor_that_has_left_a_frozen_one_is_no_suspect`. Scripts:
`frozen_sensor_beside_slow_sensors`.

**Cost.** With two sensors, one whose whole sample stays constant through 10 changes of the other is flagged, however far apart those are.
