# Bug 1220: six Rust tests failed when a stalled core caused missed frames

**Found by** repeating the tests while a tracer stopped every thread of one core, or of the whole test, for 20 to 200 ms about once a second.

**Cause.** The tests were wrong. A stalled core stops several processes at once, which is more than the one fault that costs no frame. From about 80 ms on, the surface rightly enters the safe output, and the gateway raises an alert.
In `aircraft_fly_on_while_each_onboard_host_is_paused_and_killed`, stalls of 20 to 60 ms failed 0 of 3 runs, and stalls of 60 to 200 ms failed 3 of 3.

**Fix.** Four tests run the stall probe of `gerrow run` beside their fleet, and excuse only what it has measured. The two others wait for the alert that they caused. Without a stall, each requires what it did before.

| Test | How it showed | Now |
|---|---|---|
| `aircraft_fly_on_while_each_onboard_host_is_paused_and_killed` | an entry into the safe output | An entry needs 60 ms of stalls in the 200 ms before it. The 25 entries of the runs above had 78 ms or more. |
| `outage_of_the_only_onboard_host_is_counted_and_stored` | a second safe state, or too many missed frames in the events | Likewise. The bound on the events adds the frames that the surface missed before and after the measured interval. |
| `lost_redundancy_raises_an_alert_and_a_short_pause_does_not` | the reason `safe state` | That reason alone is accepted, after 60 ms of stalls in the last second. |
| failing_law.rs, `check_failure` | 9 and 12 missed frames, against a limit of 5 | Stalled frames are subtracted. |
| `acknowledgement_and_telemetry_survive_a_gateway_restart` | it acknowledged the safe state's alert | It waits for the actuator's. After the restart, a new alert must name a safe state. |
| `gateway_with_a_full_disk_hears_a_restarted_process_and_keeps_its_alert` | it resumed the actuator before that was silent | It waits for the actuator's reason. |

**Not covered.** The probe has real-time priority, so it does not see processes that wait for busy cores. The first test still fails there.

**Wrong guess.** The last test's stored alert lacked the actuator, which looked like an alert that the full disk had lost. The actuator had never been silent.
