# A fuel cut waited 3.9 s behind a crash-looping actuator on a long link (partly fixed)

**Found by** a model that tested the fixes of the commands, once. In virtual time, with a ground round trip of 0.6 s, boots of 0.2 to 1.6 s gave 2.9 to 3.9 s from the cut's submission to its acknowledgement.

**Cause.** A command that holds up another gets [one grace](bug-029-crash-loop-blocks-fuel-cut.md) for its actuator's new boot: a round trip and 10 frames from the closure for the old one. On a long link that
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

**What stays.** Above 0.6 s the second version must leave before any report on the first can arrive. Until then a dead actuator and a first version that a fade has dropped give the gateway the same inputs. Renewing prolongs the
cut's wait in the first run. Not renewing leaves the aircraft without a valid version in the second, which delays both commands. A restarting actuator's grace ends 1.9 s after the cut's issue, and the gateway hears of that
half a round trip later; without the grace, one crash would cost the command.

**Tests.** `p3_versions_for_new_boots_delay_a_fuel_cut_no_longer_than_a_dead_actuator_on_a_long_link` and `p3_dead_actuator_is_given_up_within_2_s_up_to_a_round_trip_of_600_ms`.

**Expected failures.** `p3_unresponsive_actuator_is_given_up_within_2_s_on_a_long_link` and `p3_dead_actuator_is_given_up_within_2_s_at_a_round_trip_of_1200_ms`.

**Cost.** On a long link, a command with a fuel cut behind it is given up after a crash of its actuator that comes late in those 2 s. Fewer renewals had no measurable cost: `satellite-link.toml`, simulated without its
partitions, refused 42 of 71,502 commands before and 37 after, and with 25% loss 2,201 and 2,207 of 434,187.
