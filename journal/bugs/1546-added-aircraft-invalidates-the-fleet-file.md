# Bug 1546: an added aircraft made the fleet file unreadable

**Found by** a tester. With three gateways, `gerrow apply` refused a file that raised `aircraft` from 3 to 4.

**Cause.** Every fleet file had to give each gateway a range of aircraft, and ranges of two leave the third none. Only the base layout is divided that way.

**Fix.** Only the `keygen` of a base layout applies that rule. It costs nothing.

**Test.** `test_aircraft_is_added_to_a_fleet_of_three_gateways`.
