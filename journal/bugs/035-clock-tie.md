# Two equal clock clusters kept the safe state

**Found by** a model that tested flight.

**How it showed.** Three of six hosts restarted behind a partition, on wall clocks 50 ms ahead, and one of them went down. After the partition the aircraft stayed in the safe state
with three healthy channels (`clock_tie_keeps_safe_state`).

**Cause.** Each cluster had two computers and four followers. The last key of the choice was the distance from the chooser's own clock, so each computer stayed where it was.
Sensors and actuators move only to three computers.

**Fix.** Of two equal clusters the later one leads, which every computer judges alike. Forward is also the direction that repeats no frame number. The distance still decides among
centers within 4 ms of the own clock, so ordinary rounds are unchanged.

**Test.** `computers_of_two_equal_clusters_choose_the_same_one`. The last assertion of `cluster_leads_by_having_two_computers_then_by_its_followers_then_by_its_later_time` had required the
bug, and now requires the later cluster.

**Cost.** None.
