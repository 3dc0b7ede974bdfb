# Bug 407: an unsigned setpoint's copy on a slower link undoes a later setpoint

**Found by** a model that tested the MAVLink fixes. This bug is **open**, and e265c804 has it too. Script: `mavlink_slow_copy_undoes_setpoint`.

**How it shows.** A client with one socket for each replica sends two setpoints without waiting. The fastest link loses the first, whose copy then executes last. Signing prevents it.

**Cause.** `start_call` compares the sequence numbers of first transmissions only if they come from one address.

**Failed attempt.** Comparing them between replicas too passed the simulation's 3,000 seeds, whose client has one counter. But each pymavlink connection has its own counter, and
in a unit test a new setpoint with a lower number at another replica was dropped with no answer. A fix needs evidence that two addresses share a counter, which the log does not hold.
