# Bug 440: a host that was cut off from the bus, but not from the gateway, stayed healthy

**Found by** a model that tested the core under faults. There was no alert while one lane missed every frame, so a rolling restart caused the safe state. With the fuel actuator's host, a fuel cut was `lost`.

**Cause.** Health followed only from a process's own heartbeats.

**Fix.** A computer's heartbeat has the peers that it observes as silent. A running process is `faulty` if most of the other running computers, and at least two, name it. So neither a liar nor the smaller side of a
partition can accuse a process. Reports from the first second after its pause or restart don't count.

**Tests.** `processes_that_reach_only_the_gateway_and_each_other_are_faulty`, `process_is_faulty_only_if_most_computers_miss_it_while_it_runs`. Script: `bus_partition_reported_healthy`.

**Cost.** The wire version is 5. The alert takes 25 s, since most pairs of processes exchange only clock probes.
