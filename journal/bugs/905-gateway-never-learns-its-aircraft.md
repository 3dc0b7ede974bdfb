# A gateway that lost its disks never learns of later aircraft, or of itself

An independent test found two cases. After a restore, an aircraft on added hosts was unknown for good, and its fuel cut got 400. And once all three replicas had been replaced, empty disks started no gateway at all.

**Cause.** Both facts are in the aircraft's configurations. The gateway asks only the hosts that it knows, and an onboard host asked the gateway's hosts only once, after its own start.

**Fix.** An onboard host also compares each changed aircraft's configuration with one of its gateway's hosts, at random intervals of up to 60 s. Aircraft of the base layout need none.

The first fix used the onboard timeout of 1 s, and a second independent test showed that it never succeeded at a round trip of 1.1 s. The exchange now has its own thread, and 10 s.

**Cost.** By calculation about 2 kbit/s of a changed aircraft's ground link, with six hosts; not measured. The aircraft takes no command until the first such exchange.
A shorter interval would take too much of a 22 kbit/s link, and the supervisor doesn't know when a relay has lost its gateway.

**Tests.** `test_aircraft_on_added_hosts_returns_to_a_restored_gateway` and `test_gateway_starts_on_three_replaced_machines_with_empty_disks`.
