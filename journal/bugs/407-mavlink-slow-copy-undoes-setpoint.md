# Bug 407: an unsigned setpoint's copy on a slower link undid a later setpoint

**Found by** a model that tested the MAVLink fixes. A client with one socket for each replica sends two setpoints without waiting. The fastest link loses the first, whose copy then executed last.

**Cause.** `start_call` compared the sequence numbers of first transmissions only if they came from one address.

**Failed attempt.** Comparing them between all replicas passed the simulation, whose client has one counter. But each pymavlink connection has its own, and a new setpoint with a lower number at another
replica was dropped.

**Fix.** That of [bug 406](406-mavlink-overtaken-setpoint-executes.md), with its limits and its cost: the later setpoint's link must have missed exactly that number. Separate counters leave no gaps.
The copy gets no answer, since its sender would take a rejection for the later setpoint's.

**Test.** `lower_sequence_number_at_another_replica_is_old_only_if_the_first_link_missed_it`. Script: `mavlink_slow_copy_undoes_setpoint`.
