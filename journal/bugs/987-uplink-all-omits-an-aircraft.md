# `gerrow uplink all` omitted an aircraft, and exited with 0

An independent test named a follower that was cut off while an aircraft was added, and a replica that was down during a transfer. Each time a fuel cut was never sent to that aircraft.

**Cause.** The client took the fleet from `GET /v1/gateway`, which needs no majority and lists one replica's own aircraft. A tail number whose aircraft was in no such list was dropped too.

**Fix.** `GET /v1/roster` gives a gateway's aircraft after every confirmed change, with those that it has given away, so that one in transfer is in some reply. The client asks each gateway for it whenever the selection is `all`, or the first lists lack a selected aircraft.

**Cost.** Two more requests to each gateway for `all`.

**Still open.** `GET /v1/aircraft` at a replica that has just started can lack a transferred aircraft for about 0.5 s. The list follows the replica's own supervisor.
A 503 while the roster has an aircraft that the supervisor lacks would also hide the whole fleet during each addition, so it was not tried. The expected failure is `test_replica_that_has_missed_a_transfer_lists_its_aircraft`.

**Tests.** `test_all_includes_an_aircraft_that_an_isolated_replica_lacks`, `aircraft_in_transfer_belongs_to_exactly_one_gateway`.
