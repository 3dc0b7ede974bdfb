# Bug 402: a stale unsigned MAVLink frame that equals a new request executes

**Found by** the model that fixed bugs 380 to 383, with the adapter's simulation. This bug is **open**. Script: `mavlink_previous_run_executes_twice --lost-heartbeats`.

**How it shows.** A program on a fixed port sends a `COMMAND_INT` release (sequence 4) and a retransmission (6), which the link delays. Its next run re-arms (5), and
the frames that would show the restart are lost. The cargo is released again.

**Why it has no fix.** The gateway receives release 4, re-arm 5, release 6 from one address, exactly as from one run that asks for two releases. Rejecting that for 5 s
is [bug 306](306-command-after-replica-change.md) again. [The rules](../decisions/mavlink-repeat-rules.md) list this case and the three others, U2 to U5.

## Fuel cuts on a slow link

An unsigned program that runs once for each command sends its frames to two replicas. The slow link delivers its copies once and in order, after the last re-arm. The second copy of a cut counted as a retry (U3),
and cut the fuel after an engine restart. Script: `mavlink_copies_of_two_fuel_cuts_execute_third`.

**Failed attempt: counting the logged cuts.** Each logged cut accounted for one copy at each replica. That held a real third cut and its retry at a replica that had received no copies
(`retry_of_a_third_fuel_cut_is_new_at_a_replica_that_received_no_copies`).

**A wrong argument.** We concluded that both histories have the same bytes, and widened the simulation's excuse. They don't. In each of the 13 of 3,000 seeds that needed the excuse, and in the script, the slow link delivers an
earlier attempt's re-arm between the two cuts.

**Fix.** A cut that follows a superseded re-arm at its replica is no retry. A real retry follows a cut, so it still executes. Stale cuts fell from 1,242 to 137 in 200,000 seeds without reordering, and cuts that were
blocked twice went from 4,741 to 4,735. The simulation no longer excuses this case, nor a marked retransmission. Test: `fuel_cut_that_follows_a_superseded_rearm_is_a_copy_and_its_retry_is_new`.

**Cost.** A cut needs one more retry if a link reorders such a re-arm to just before it.

**What stays open** (`--retried`). A cut and its retry, or an unmarked retransmission, have no re-arm between their copies. These do equal a new cut and its retry at that replica, and rule 3 comes first.
