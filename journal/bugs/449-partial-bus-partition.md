# Bug 449: a one-way or partial bus partition raised no alert

**Found by** a model that tested the fix of bug 440. The fuel actuator's host received nothing from the bus, or was partitioned from only the controllers. The alert was `none`, and a fuel cut was `lost`.

**Cause.** The gateway counted only the computers that don't hear a process, and needed a majority of them.

**Fix.** Every process's heartbeat names the computers that it has not heard for 25 s. It is `faulty` if they are most of the running ones, or all running controllers that are not isolated themselves. An actuator is
also `faulty` if its links to both controllers fail in either direction. The invariant: no single report makes another process than its sender faulty. The wire format is unchanged.

**Rejected by reasoning.** A majority alone for a controller's own report: it names the channels after a pause of 100 ms. So it must also name the other controller.

**Tests.** `processes_that_receive_nothing_from_the_bus_are_faulty`, `actuator_is_faulty_if_partitioned_from_both_controllers_in_either_direction`. `controllers_that_return_after_a_long_outage…` guards against a
false alert. Script: `one_way_bus_partition_reported_healthy`.

**Cost.** The alert takes up to 25 s, and ends up to 8 s after the partition. The new rules ignore reports for 10 s after a pause, a restart or an outage of the ground link.
