# An added aircraft made the fleet file invalid

A tester found it on real processes. With three gateways, `gerrow apply` refused to go from three aircraft to four, and advised deleting a gateway.

**Cause.** Every fleet file must divide into equal ranges that leave no gateway empty, although only the base layout uses them.

**Fix.** None yet.

**Test.** `test_aircraft_is_added_to_a_fleet_of_three_gateways` is an expected failure.
