# Bug 436: at a ground round trip of 0.9 s, one restart of an actuator costs its command ahead of a fuel cut (open)

**Found by** a model that measured the fix of [bug 433](bug-433-command-ahead-of-fuel-cut-given-up.md), in virtual time only.

**How it showed.** A fuel cut followed a release, and the cargo actuator restarted before the release arrived. The release executed in 6 of 6 timings at each of 0.3, 0.6 and 0.7 s, and in none at 0.9 or 1.2 s.

**Cause.** The first fix of [bug 251](bug-251-fuel-cut-waits-on-long-link.md) ends the grace 1.9 s after the cut's issue. The new boot's heartbeat, the closure and the next version take longer than that.

**Failed attempt.** Without that limit, every release executed, and the cut waited less: 2.0 to 2.6 s instead of 2.7 to 3.4 s at 0.9 s, and 3.0 to 3.4 s instead of 3.5 to 3.9 s at 1.2 s. But behind a crash loop at 0.6 s,
its acknowledgement took up to 3.3 s, which fails the 3.2 s of `p3_versions_for_new_boots_delay_a_fuel_cut…`. When it grants the grace, the gateway can't tell one restart from the first of many.

**Expected failure.** `p2_command_ahead_of_a_fuel_cut_executes_after_one_restart_at_a_round_trip_of_900_ms`.
