# Bug 1220: six Rust tests fail when a long stall of a core causes missed frames

**Found by** repeating the tests while a tracer stopped every thread of one core, or of the whole test, for 20 to 200 ms about once a second.

**Cause.** A stalled core stops several processes at once, which is more than the one fault that costs no frame. From about 80 ms on, the surface rightly enters the safe output, and the gateway raises an alert.
In `aircraft_fly_on_while_each_onboard_host_is_paused_and_killed`, stalls of 20 to 60 ms failed 0 of 3 runs, and stalls of 60 to 200 ms failed 3 of 3. The stall probe measured 78 ms or more before each of those runs' 25 entries.

**Fix.** Two tests took the safe state's alert for the one that they had caused. They now wait for the actuator's reason. The other four are unchanged.

| Test | How it showed | Now |
|---|---|---|
| `acknowledgement_and_telemetry_survive_a_gateway_restart` | It acknowledged the safe state's alert. | Fixed. By reading, a safe state after the acknowledgement still fails it. |
| `gateway_with_a_full_disk_hears_a_restarted_process_and_keeps_its_alert` | It resumed the actuator before that was silent. | Fixed. |
| `aircraft_fly_on_while_each_onboard_host_is_paused_and_killed` | An entry into the safe output. | Unchanged. Busy cores fail it too. |
| `outage_of_the_only_onboard_host_is_counted_and_stored` | A second safe state, or too many missed frames in the events. | Unchanged. |
| `lost_redundancy_raises_an_alert_and_a_short_pause_does_not` | The reason `safe state`. | Unchanged. |
| failing_law.rs, `check_failure` | 9 and 12 missed frames, against a limit of 5. | Unchanged. |

**Tried and undone.** Those four tests ran the stall probe of `gerrow run`, and excused what it had measured. With injected stalls, the first two then passed 10 of 10 runs at a raised priority, and failing_law.rs 23 of 23.
A second reading found that this loosens the tests' limits, and the stalls during CI's real-time tests have lasted at most 45 ms.

**Wrong guess.** The full-disk test's stored alert lacked the actuator, which looked like an alert that the gateway had lost. With the longer wait for the actuator's silence, it passed 20 of 20 runs with stalls of 100 to 200 ms.
