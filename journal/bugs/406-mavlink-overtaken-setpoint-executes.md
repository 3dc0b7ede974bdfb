# Bug 406: an overtaken unsigned setpoint undoes a later one

**Found by** a model that tested the MAVLink fixes. These are cases that the fix of bug 400 missed; none fails with signing. The bug stays **open** on a link with many gaps.
Script: `mavlink_overtaken_setpoint_executes`.

**Cause.** A setpoint was compared only with the first frame of the latest call with its `MAV_CMD`, and not at all if its link can have restarted since. So it executed if it had number 0, followed a late duplicate
or another delayed setpoint, or came from a newly heard client, and if the later setpoint repeated a value or had the other altitude command.

**Fix.** Each logged frame has a mask of the 32 numbers before it that its link has skipped and not received. The invariant: for 5 s, an unsigned setpoint whose number is in the mask of a logged setpoint for the
same action starts no command. The rule only removes executions, and without a gap it does nothing. It ends once the counter has moved by 64, since the number can then be of the next cycle.
The mask is an optional field of the stored frame: earlier logs are read as they are, and earlier builds ignore it.

**Tests.** `setpoint_that_a_later_one_has_skipped_is_no_new_call`, `setpoint_that_a_repeated_value_has_overtaken…`, `setpoint_is_overtaken_by_another_mav_cmd…`, `second_overtaken_setpoint_is_no_new_call`
and `gaps_of_a_shared_counter_reject_no_setpoint_of_a_later_cycle`.

**Cost.** A next run on a fixed port, or at another replica, needs a retry if its setpoint has a number that the previous run skipped. In 200,000 seeds of the extended simulation, whose client always waits for its result,
undone setpoints fell from 263 to 191, and accepted calls by 0.4%.

## What stays open

A link that misses over 32 numbers in 5 s (`--loss`) gets no mask, since a counter that many aircraft share leaves the same gaps. Nor does the mask cover a setpoint that is over 32 numbers behind the later one, that 64 frames
have overtaken, or that precedes a running client's first frame at a replica.

**Failed attempt.** With a mask on every link, 1,898 of 10,000 new setpoints were rejected from a client whose shared counter advanced by a random amount each second, against none.
