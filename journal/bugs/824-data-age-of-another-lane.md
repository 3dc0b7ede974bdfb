# The status has the age of another lane's report

**Found by.** The campaign `changes`, once.

**Effect.** While a drain moved a lane, the status showed a heading that had been replaced 0.8 s before, with a `data_age_ms` of at most 156.

**Cause.** `data_age_ms` was the age of the latest heartbeat of any lane, and the setpoints came from a selected one. A starting lane sends heartbeats that are not selected. That is by reading; the record was not replayed.

**Fix.** The age is that of the selected lane. With only that, the short campaign `five-machines` showed a second case: a partitioned lane's heartbeat was selected, with a replaced altitude
and an age of 162 ms. So the age also includes the frames by which the lane's summary was overdue.

**Cost.** With three lanes, `data_age_ms` is higher on average.

**Test.** `data_age_is_that_of_the_lane_whose_report_is_shown`. The campaign `changes` was not repeated.
