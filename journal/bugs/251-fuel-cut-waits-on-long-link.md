# A fuel cut waited 3.9 s behind a crash-looping actuator on a long link (partly fixed)

**Found by** a model that tested the fixes of the commands, once. In virtual time, with a ground round trip of 0.6 s, boots of 0.2 to 1.6 s gave 2.9 to 3.9 s from the cut's submission to its acknowledgement.

**Cause.** A command that holds up another gets [one grace](029-crash-loop-blocks-fuel-cut.md) for its actuator's new boot: a round trip and 10 frames from the closure for the old one. On a long link that
closure comes just before the expiry, so the grace was added to the whole validity.

**Fix.** With a fuel cut behind the command, the grace ends 1.9 s after the cut's issue. Boots of 0.4 to 1.6 s now give 2.9 s, of which 0.6 s is the cut's own round trip.

**Second fix.** The gateway renewed a command every 0.28 s until the channels' report of its overdue receipt arrived, which takes a round trip. While another actuator's command waits, the interval now follows the measured
round trip, up to what keeps one version valid at the aircraft. The longest waits of a fuel cut in virtual time, without its own round trip:

| Actuator | Round trip | Before | After |
|---|---|---|---|
| dead | 0.2 and 0.4 s | 2.1 s | 1.8 s |
| dead | 0.6 s | 2.4 s | 1.8 s |
| dead | 0.7 s | 2.44 s | 2.48 s |
| dead | 1.2 s | 3.04 s | 3.04 s |
| restarting | 0.6 s | 2.7 s | 2.3 s |

**Reverted fix.** Ahead of a fuel cut, the first five commands were not renewed before that report could have arrived, even if their version expired at the aircraft meanwhile. A dead actuator then cost 1.8 s up to a round trip of 1.2 s.
The grace ended 1.7 s after the cut's issue, which gave 1.9 s behind restarts at 0.6 s. Both changes cost the command of an actuator that restarted once or paused briefly: [bug 433](433-command-ahead-of-fuel-cut-given-up.md).

**Wrong guess.** The postponement was judged safe because a command outlasted a fade of up to 1 s. One pause or restart of the actuator was not tried. When a renewal is due, the gateway can't yet tell those from a dead actuator.

**Failed attempt.** Postponing at any round trip raised the wait at 1.4 s from 3.4 s to 4.3 s behind a dead actuator and a setpoint, and from 3.5 s to over 8 s behind 60 healthy setpoints: a version arrives almost expired there.
Postponing only the first actuator's commands helped a setpoint behind a dead actuator in 6 of 10 phases at 1.2 s, and cost 2.9 s in the opposite order.

**What stays.** Above 0.6 s the wait behind a dead actuator is up to 3.1 s at 1.2 s, and 3.4 s above 1.3 s. Behind restarts it is up to 2.4 s from 0.4 to 0.6 s, and [up to 4.3 s](436-restart-ahead-of-fuel-cut-on-longer-link.md) above that.

**Tests.** `p3_dead_actuator_is_given_up_within_2_s_up_to_a_round_trip_of_600_ms` and `p3_versions_for_new_boots_delay_a_fuel_cut…`.

**Expected failures.** `p3_dead_actuator_is_given_up_within_2_s_at_a_round_trip_of_1200_ms`, `p3_unresponsive_actuator_is_given_up_within_2_s_on_a_long_link` and `p3_setpoint_behind_a_dead_actuator_adds_no_wait…`.

**Cost.** On a long link, a command with a fuel cut behind it is given up after a crash of its actuator that comes late in those 2 s. Fewer renewals had no measurable cost: `satellite-link.toml`, simulated without its
partitions, refused 42 of 71,502 commands before and 37 after, and with 25% loss 2,201 and 2,207 of 434,187.
