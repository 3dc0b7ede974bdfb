# Repeats of the real-process tests

The aim was to find intermittent failures before CI does. Up to 12 jobs shared 6 cores, where CI gives each test two, beside builds and simulations on the machine's other 26.
A job is one system test, one file of integrations/ or of promise_check/'s checks, or one Rust test binary. For 23 minutes, a real-time process also took some of the cores for 20 to 90 ms every 3 s.

There were 3,236 runs, and 14 failed. The runs by commit: 53720558 (714), b03e276b (330), 3a7a9014 (439), 71bcb3eb (758), 18696e2d (483), f36637c1 (211), 70dabe98 (301).
b03e276b is 3a7a9014 before a rebase, and f36637c1 had the fix of bug 953 applied.

Most jobs ran under ten times, so a test that fails once in 100 runs is probably not among those below.
Not repeated: `quiet_cores`, record/test_machine_faults.py, the distant replicas' and the slow host's tests, and most tests in virtual time. The `saturating` tests ran at most four times.

| Suite | Jobs | Runs | Failed |
|---|---|---|---|
| crates/ | 17 | 122 | 0 |
| integrations/, the rest | 9 | 57 | 0 |
| integrations/browser/ | 14 | 108 | 4 |
| scenarios/demo.toml | 1 | 6 | 0 |
| system-tests/airframe/ | 13 | 104 | 1 |
| system-tests/clients/ | 2 | 16 | 0 |
| system-tests/commands/ | 27 | 230 | 1 |
| system-tests/console/ | 1 | 8 | 0 |
| system-tests/devices/ | 11 | 88 | 1 |
| system-tests/flight/ | 5 | 28 | 0 |
| system-tests/gateway/ | 27 | 201 | 0 |
| system-tests/ground_link/ | 3 | 24 | 0 |
| system-tests/mavlink/ | 22 | 184 | 0 |
| system-tests/operations/ | 156 | 1317 | 4 |
| system-tests/promise_check/ | 8 | 64 | 1 |
| system-tests/record/ | 2 | 16 | 0 |
| system-tests/recovery/ | 35 | 250 | 0 |
| system-tests/status/ | 7 | 49 | 0 |
| system-tests/test_launcher.py | 14 | 148 | 0 |
| system-tests/upgrades/ | 10 | 80 | 0 |
| tests/ and the root package | 17 | 136 | 2 |

## The failures

| Test | Commit | Failed | Cause |
|---|---|---|---|
| `test_overloaded_hosts_suspend_the_last_aircraft_and_resume_them` | 53720558 | 1 of 2 | The launcher waited for a reused pid, by inference. Fixed: [950](../bugs/950-launcher-waits-for-a-reused-pid.md). |
| browser/test_events.py | b03e276b | 1 of 24 | A race in the test. Fixed: [951](../bugs/951-safe-state-precedes-the-stored-setpoint.md). Then 20 of 20 passed. |
| browser/test_map.py | 53720558, 3a7a9014, 71bcb3eb; a full CI run | 3 of 6 | The test's replies were too slow. Fixed: [952](../bugs/952-large-reply-through-the-browser-driver.md). Then 20 of 20 passed. |
| `test_states_match_effects_and_no_fuel_cut_is_dropped` | 3a7a9014 | 1 of 8 | A product bug. Fixed: [953](../bugs/953-unsent-command-stays-unknown.md). Then 12 of 12 passed, and 12 of 12 of a harder variant. |
| `test_changed_fleet_flies_after_a_power_cut_of_every_host_with_every_gateway_down` | 18696e2d | 1 of 8 | By inference, it read the placement before the drained processes had exited. It and one similar test now wait, and passed 20 of 20. |
| `aircraft_fly_on_while_each_onboard_host_is_paused_and_killed` | 53720558, b03e276b | 2 of 8; 12 of 36 further runs on the same busy cores | It permits no safe output. In the one record that was read, each process was 5 to 15 ms late for six frames. Concurrent copies failed in the same frames. Unchanged. |
| `test_run_performs_changes_and_faults_follow_their_processes` | 53720558; a full CI run beside the same load | 1 of 8 | Starved cores: 24% and 15% of the frames were missed. The first run shed aircraft. In the second, two fuel cuts took 6 and 11 frames from their first binding, which no recorded stall excused. Unchanged. |
| `test_fleet_that_is_changed_in_a_stop_without_apply_keeps_every_command[more_hosts_and_gateways]` | 53720558 | 1 of 8 | The hosts logged overload and shed aircraft for 35 s. Unchanged. |
| `test_failover_adds_only_its_own_duration[0]` | 53720558 | 1 of 8 | The reply came after 2.95 s, against a limit of 2.54 s; the effect came after about 2.3 s. A fleet saturated other cores then, which stalls fsyncs. Not proven. Unchanged. |
| `test_flight_without_faults_violates_no_clause` | b03e276b | 1 of 8 | A stall caused 0.45 s of safe output just before the last read of the events, which are stored up to 2 s later. `api.events` did not allow for that delay. Fixed: [1200](../bugs/1200-events-stored-after-the-final-read.md). |
| `test_upgrade_revives_no_flight_that_829db40_has_abandoned` | b03e276b | 1 of 8 | The earlier release reported `failed`, as it does if the physics misses its 100 ms window. A full garbage collection in the test's process took 80 ms, so the imported modules are now excluded from it. That it caused this failure is not shown. |

`version_names_the_commit` also failed once, because the copied tree named a later commit than its binary.

## Earlier failures, and expected ones

| Test | Runs | Failed | By reading |
|---|---|---|---|
| crates/airframe/tests/device_process | 19, and 3 separately | 0 | `query_device` reads replies until its own arrives, so the livelock is gone. |
| `test_commands_execute_with_both_round_trips_near_their_limits` | 22 | 0 | With physics protocol 2, a late request stays executable and is bound again. Its ancestor's `failed` can't occur. The refused run's log was not available. |
| `test_no_failed_system_call_gives_a_wrong_result_or_cause[restore]` | 26 | 0 | It accepts the next name for the replaced journal after a failed lookup. Its input is still a killed fleet, so the injected calls vary. The refused run's log was not available. |
| The strict expected failure of bug 477 | 23 | 0 | "Failed" counts the runs in which it did not fail as expected. |
| The newer strict expected failures | 44 | 0 | The same. |

## A second series, with injected stalls and delays

It covered system-tests/ without `quiet_cores` and `saturating`, integrations/, the short JSBSim comparison and the demo: 384 jobs, about 15 at a time on 12 cores.
There were 2,616 runs, and 9 failed. The median job ran 5 times. The runs by commit: 4dc2dca1 (1,618), c59767f5 (603), e83de034 (210), a5e4ff50 (185).

A stall took all 12 cores at real-time priority. A delay stopped, with `ptrace`, threads of normal priority: in each run those of the test, of the supervisors or of the gateways, several times a second.
Tests that use `strace`, the comparison and the demo got no delays. No stall of the disk was injected.

| Injected | Runs | Failed |
|---|---|---|
| None; a load average of up to 170 | 121 | 2 |
| Stalls of 20 to 200 ms, one in 5 s | 565 | 7 |
| Stalls of 20 to 75 ms, one in 3 s | 355 | 0 |
| Stalls of 20 to 50 ms, one in 3 s, and delays of 10 to 50 ms | 833 | 0 |
| The same, but a quarter of the delays up to 160 ms (410 ms for supervisors) | 557 | 0 |
| Those delays, and no stalls | 185 | 0 |

| Test | Failed | Cause |
|---|---|---|
| promise_check/test_unrecorded_flight.py | 1 of 8 | Two corruptions assumed a flight without a safe state. Fixed, with the `api.events` failure above: [1200](../bugs/1200-events-stored-after-the-final-read.md). Then 20 of 20 passed. |
| promise_check/test_recorded_flight.py | 1 of 9 | The same kind. Fixed: [1241](../bugs/1241-real-reset-excuses-a-corruption.md). |
| `test_run_performs_changes_and_faults_follow_their_processes` | 1 of 7 | Starved cores: 35% of the frames were missed, and the hosts suspended aircraft. |
| `test_stalled_disk_violates_only_the_record[airframe]` | 1 of 6 | The hosts logged overload, and suspended aircraft. The test needs 0.8 of a core. |
| `test_documented_rolling_restart_enters_no_safe_state` | 1 of 5 | A stall of 117 ms caused the safe state. |
| `test_acknowledged_fault_stays_critical_across_a_restart_of_the_gateway` | 1 of 6 | A stall of 182 ms caused a safe state. The test's alert replaced that one just before the click. |
| `test_cut_passes_two_dead_actuators[set-heading-1.2]` | 1 of 9 | A stall of 145 ms began a new epoch of the surface while the heading waited, and the heading was refused. |
| `compare_flights.py --short` | 1 of 8 | Stalls caused five safe states, and the altitudes differed by 4.3 m. |
| `test_bug_607_every_setpoint_is_executed_after_a_stall` | 1 of 5 | A stall of 179 ms. See below. |

Five missed frames enter the safe state, so the last five tests can fail after any stall of over 100 ms. The series changed none of them. The longest stall of a core during the real-time tests of two idle CI runs was 45 ms.

The last failure repeats with a pause of the onboard host of 180 ms, and not with 40 or 70 ms. If a setpoint is submitted during that pause while the device's disk is stalled, it and the later ones execute only once the disk works again.
Those whose time to live has ended by then are `refused`. By reading, the setpoint's invalidation for the old epoch waits for that disk. It takes two faults, and no answer was wrong.

## A third series, during the speed work

It ran on the merged branches of the work after 8fe79262, before and after they landed, mostly on 8 cores beside a load average of 100 to 500. Nothing was injected.

| Suite | Runs | Failed |
|---|---|---|
| system-tests/ without promise_check/, `quiet_cores` and `saturating` | 3 times 350 tests; selections of 69, 25 and 150 on later commits, the last with a part of promise_check/ | 0 |
| promise_check/ | 3 times 156 | 1 |
| The `saturating` tests | 24 times 6 | 2 |
| integrations/ | 2 times 90, and the 137 browser tests once | 0 |
| `cargo test --workspace` | once whole, and once in part | 1 |
| The examples' verify.sh | once, on f7c6edb7 | 0 |
| The seeds 0 to 2099 | once, with the fix of bug 1480 | 0 |

| Test | Failed | Cause |
|---|---|---|
| `hold_safe_output` in promise_check/test_recorded_flight.py | 1 of 3 | A race in the test. Fixed: [1460](../bugs/1460-jitter-hides-a-held-safe-output.md). |
| `test_overloaded_core_suspends_aircraft_whose_fuel_cuts_still_execute` | 1 of 2, and a full CI run | An aircraft was suspended after only one of its lanes had applied an output. Fixed before it landed; not seen in 22 later runs. |
| The same test | 1 of 8 | It sent a request before the gateway listened. It now waits. |
| `p1_vote_whose_tag_only_one_lane_accepts_costs_no_frame` | 1 of 2 | Not traced. It failed on an early state of the triggers, and passed after the test was changed to delay each controller's second valid vote. |

## A fourth series, during the fixes after 35fa57b0

It ran on six states of the merged branches, two tests at a time with two cores each, beside a load average of 18 to 394. Nothing was injected. The longest fsync beside them took 0.9 s, measured during the last two thirds.
There were 580 runs of 113 jobs, and 3 failed. Most jobs ran at most six times, and the tests of the last fixes not at all.

| Jobs | Runs | Failed |
|---|---|---|
| `test_overloaded_core_suspends_aircraft_whose_fuel_cuts_still_execute`: 6 on 35fa57b0, the others with the changed shedding | 24 | 0 |
| `test_run_performs_changes…`, the three cases of `test_stalled_disk…`, `test_power_cuts_of_three_machines…`, the rolling restart and host_loss.rs, on 35fa57b0 | 4 each | 0 |
| `test_rollout_costs_no_frame`, which CI omits | 4 | 1 |
| The six strict expected failures of 35fa57b0 | 3 each | 0 |
| The two tests that failed in the full CI run, below | 4 each | 0 |
| The system tests that are new or changed since 35fa57b0 | 498 | 2 |

| Test | Failed | Cause |
|---|---|---|
| `test_rollout_costs_no_frame` | 1 of 4 | A core stalled for 21 ms in the missed frame, 2 s before the deployment's first step. |
| `test_group_fuel_cut_reaches_the_aircraft_of_a_working_gateway[3-0,1]` | 1 of 3 | It passed as a strict expected failure, probably because the last replica still led. The test now waits until that one has no leader. |
| The same test, `[3-all]` | 1 of 3 | A read got 503, "can't write its journal". That replica's log was not written for 3 s, and the concurrent test took 5 s longer than otherwise, so by inference the disk stalled. Unchanged. |
| `test_commands_after_a_failed_fsync_are_durable[1]` | a full CI run | These repeats saturated both of its cores at real-time priority. It missed 608 frames, and its setpoint was `lost` after the journal had recovered (bug 763). The reason wrongly suggested the control law. Unchanged. |
| `test_added_aircraft_takes_commands_and_keeps_them_after_a_restart` | the same run | The same cores and load. After its restart it missed about 90% of the frames, and was in the safe state. Unchanged. |
| `test_overloaded_core_suspends_aircraft_whose_fuel_cuts_still_execute` | 4 of 12 in other runs under load, during the work on shedding | In one, the wait for a gateway that accepts commands ended at a 503, "no current status". It now continues, with the same timeout. The other three were not traced. |

On a seventh state, with the last fixes, 124 more runs of the new tests had one failure, and 14 runs that traced it had three: [1560](../bugs/1560-late-request-loses-its-reserved-connection.md).
