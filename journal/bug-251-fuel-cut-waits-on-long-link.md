# A fuel cut waited 3.9 s behind a crash-looping actuator on a long link (partly fixed)

**Found by** a model that tested the fixes of the commands, once. In virtual time, with a ground round trip of 0.6 s, boots of 0.2 to 1.6 s gave 2.9 to 3.9 s from the cut's submission to its acknowledgement.

**Cause.** A command that holds up another gets [one grace](bug-029-crash-loop-blocks-fuel-cut.md) for its actuator's new boot: a round trip and 10 frames from the closure for the old one. On a long link that
closure comes just before the expiry, so the grace was added to the whole validity.

**Fix.** With a fuel cut behind the command, the grace ends 1.9 s after the cut's issue. Boots of 0.4 to 1.6 s now give 2.9 s, of which 0.6 s is the cut's own round trip.

**What stays.** That is still over 2 s, as it is behind a dead actuator, and boots of 0.2 s give 3.3 s. The gateway renews the command until the channels' report of its overdue receipt arrives, which takes a round trip. Until then it
sees what it sees in a fade of the link, where the command must be renewed to survive. It then needs half a round trip to learn that the last renewal has expired. A shorter validity would not reach an aircraft at 1.4 s; one that
follows the measured round trip was not tried.

**Test.** `p3_versions_for_new_boots_delay_a_fuel_cut_no_longer_than_a_dead_actuator_on_a_long_link`.

**Expected failure.** `p3_unresponsive_actuator_is_given_up_within_2_s_on_a_long_link`.

**Cost.** On a long link, a command with a fuel cut behind it is given up after a crash of its actuator that comes late in those 2 s.
