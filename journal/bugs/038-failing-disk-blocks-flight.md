# Bug 38: with a read-only disk, a restart on an earlier clock never flew

**Found by** a model that tested flight.

**Cause.** After it has raised the clocks' floor, a lane waits for a report that is newer than the floor. It recognized one by the answer to its
request, which the surface gives only once its memory is durable.

**Fix.** 200 ms after the floor, the lane notes its latest report, and the next one ends the wait. The first may have waited through a pause. A second
number in `LaneGrant` would be exact, but would break every ported surface.

**Test.** `lane_that_has_raised_the_floor_goes_on_after_a_later_report_of_a_surface_whose_disk_fails`. Script: `failing_disk_blocks_flight`.

**Cost.** None.
