# Bug 402: a stale unsigned MAVLink frame that equals a new request executes

**Found by** the model that fixed bugs 380 to 383, with the adapter's simulation. This bug is **open**. Script: `mavlink_previous_run_executes_twice --lost-heartbeats`.

**How it shows.** A program on a fixed port sends a `COMMAND_INT` release (sequence 4) and a retransmission (6), which the link delays. Its next run re-arms (5), and
the frames that would show the restart are lost. The cargo is released again.

**Why it has no fix.** The gateway receives release 4, re-arm 5, release 6 from one address, exactly as from one run that asks for two releases. Rejecting that for 5 s
is [bug 306](bug-306-command-after-replica-change.md) again. [The rules](mavlink-repeat-rules.md) list this case and the three others, U2 to U5.

**A fuel cut needs no loss.** An unsigned program that runs once for each command sends two cuts, each with a re-arm, to two replicas. The slow link delivers its copies once and in order, after the second re-arm.
The second copy counts as a retry (U3), and cuts the fuel after an engine restart. `mavlink_copies_of_two_fuel_cuts_execute_third` failed in 3 of 3 runs on a5183bc7 and on e265c804, and in one on 829db40. It passed
one on f09077b.

**Failed attempt: counting the logged cuts.** Each logged cut accounted for one copy at each replica. That held a real fuel cut. Suppose that the two cuts and re-arms reached only replica 0,
and the program then sends a third cut to replica 1, gets no answer (U1), and is run again. The replicas receive the same bytes as in the script, and with counting the retry was ignored too.
`retry_of_a_third_fuel_cut_is_new_at_a_replica_that_received_no_copies` failed with the attempt. No rule can satisfy both histories, and rule 3 comes first.

Counting also did not allow the simulation's narrower excuse from before 92720b3a: 6 of 3,000 seeds still failed with it (366, 1244, 1376, 2135, 2417, 2787), against 13 without counting. The excuse stays.
