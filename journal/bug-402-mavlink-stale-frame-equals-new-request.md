# Bug 402: a stale unsigned MAVLink frame that equals a new request executes

**Found by** the model that fixed bugs 380 to 383, with the adapter's simulation. This bug is **open**. Script: `mavlink_previous_run_executes_twice --lost-heartbeats`.

**How it shows.** A program on a fixed port sends a `COMMAND_INT` release (sequence 4) and a retransmission (6), which the link delays. Its next run re-arms (5), and
the frames that would show the restart are lost. The cargo is released again.

**Why it has no fix.** The gateway receives release 4, re-arm 5, release 6 from one address, exactly as from one run that asks for two releases. Rejecting that for 5 s
is [bug 306](bug-306-command-after-replica-change.md) again. [The rules](mavlink-repeat-rules.md) list this case and the three others, U2 to U5.

**A fuel cut needs no loss.** An unsigned program that runs once for each command sends two cuts, each with a re-arm, to two replicas. The slow link delivers its copies once and in order, after the second re-arm.
The second copy counts as a retry (U3), and cuts the fuel after an engine restart. `mavlink_copies_of_two_fuel_cuts_execute_third` failed in 3 of 3 runs on a5183bc7 and on e265c804, and in one on 829db40. It passed
one on f09077b. The log has two cuts, which could account for both copies; counting them was not attempted.
