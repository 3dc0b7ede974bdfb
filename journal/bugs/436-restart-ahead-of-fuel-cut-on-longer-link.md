# Bug 436: on a long link, one restart of an actuator cost its command ahead of a fuel cut (partly fixed)

**Found by** a model that measured the fix of [bug 433](433-command-ahead-of-fuel-cut-given-up.md), in virtual time.

**How it showed.** A fuel cut followed a release, and the cargo actuator restarted before the release arrived. The release was given up at a ground round trip of 0.9 s or more, and at 0.7 s after a restart just at its arrival.

**Cause.** The first fix of [bug 251](251-fuel-cut-waits-on-long-link.md) ends the grace 1.9 s after the cut's issue. The new boot's heartbeat, the closure and the next version take three round trips.

**Fix.** If three round trips exceed 1.9 s, that limit applies only once the gateway has seen a second new boot. In virtual time, with 20 timings of one restart and 7 crash loops; the waits are the longest, without the cut's own round trip:

| Round trip | Releases executed, before and after | The cut's wait behind one restart | Behind a crash loop |
|---|---|---|---|
| 0.6 s | 20, 20 | 1.3 s, 1.3 s | 2.3 s, 2.3 s |
| 0.7 s | 12, 20 | 2.5 s, 2.1 s | 2.4 s, 3.4 s |
| 0.9 s | 0, 20 | 3.5 s, 2.6 s | 3.3 s, 3.3 s |
| 1.2 s | 0, 20 | 4.2 s, 3.7 s | 4.0 s, 4.0 s |
| 1.36 s | 0, 20 | 4.4 s, 4.3 s | 4.3 s, 4.3 s |

| Failed attempt | Result |
|---|---|
| No limit, or one that always needs a second boot | Every release executed, but a crash loop at 0.6 s failed `p3_versions_for_new_boots_delay_a_fuel_cut…` by 0.1 s. |
| A limit of 2.5 or 3 round trips | It still lost releases at 0.7 s or at 1.2 s, and a crash loop at 1.2 s took up to 4.8 s. |

**Tests.** `p2_command_ahead_of_a_fuel_cut_executes_after_one_restart_at_a_round_trip_of_900_ms` and `…_at_its_arrival`. Script: `actuator_restart_loses_command_before_cut` with `ROUND_TRIP_S=1.2`.

**Cost.** Between 0.64 and 0.8 s, a fuel cut waits up to 3.4 s behind a slow crash loop, whose second boot the gateway hears too late.

**What stays.** A model that attacked the fix still lost a command in 2 of 9 trials on real processes at 0.9 s, and also a fuel cut ahead of a setpoint. Probably the last version expires before the closure for the old boot returns, so no grace begins.
There was no time for another attempt.

**Expected failure.** `one_restart_drops_command_on_long_link`.
