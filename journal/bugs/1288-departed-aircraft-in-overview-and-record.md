# Two wrong answers about an aircraft that has left (1288, 1289)

An independent test found both, with no fault.

**1288.** After a transfer, `gerrow changes` went on listing an aircraft as parked. Its former gateway reported the last configuration that it had.
The overview now has only the gateway's own aircraft, for the releases too. The test is `overview_omits_the_last_state_of_an_aircraft_that_has_left`.

**1289, open.** `gerrow check` exits with 1 for a retired aircraft if the record began after the retirement, or if the aircraft never flew.
The manifest lists the base layout's aircraft, and nothing in the record says that one is retired. A fix needs a new field or event.
