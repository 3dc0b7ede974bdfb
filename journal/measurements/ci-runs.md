# The full runs of CI

Four runs in a row had failed, each on other tests. This page lists the runs since, apart from one that passes on the commit that contains it. [Repeats of single tests](repeated-tests.md) have their own page.

## The order of the steps

Busy cores stall the idle ones of a virtual machine, and a core that is saturated at real-time priority stalls every fsync. The workspace's tests simulate, and the examples build, between their flights.
So those now run one at a time after the other real-time tests, and so does each test that is marked `saturating`. The other real-time tests run in five groups of four cores. No test's limits, timing or workload changed.

## Runs

| Commit | Machine | Result |
|---|---|---|
| e50ab808 | idle | Two failures: bugs [1033](../bugs/1033-split-votes-between-distant-replicas.md) and [1034](../bugs/1034-follower-read-against-fixed-timeouts.md), and bug [900](../bugs/900-slow-host-is-never-found.md). |
| ddf2f1c7 | a load average of 130 to 300 from other work | Five failures, below. It was stopped after 2,429 s, in the workspace's tests. |
| fbb8a535 | idle | `test_memory_does_not_grow_with_the_commands` failed: bug [954](../bugs/954-controller-memory-grows-once.md), which is open. It was stopped during the system tests. |
| 30927856 | idle | Complete in 2,141 s. Only `test_added_removed_and_reordered_hosts_move_only_what_they_must` failed: [955](../bugs/955-placement-read-before-an-exit.md). |
| 4dc2dca1 | idle | Complete in 2,131 s. Only `statuses_build_no_queue_on_a_narrow_link` failed: [1300](../bugs/1300-jitter-allowance-hides-a-queue.md). |
| 373cc69c | other tests and a simulation, on up to all cores during the builds and about half later | Passed in 2,371 s. |
| 8fe79262 | idle | Passed in 2,197 s, and again in 2,139 s. |
| 1259bcac, a trial merge of unfinished branches | a load average of 200 to 350 from other work | Complete in 3,317 s. The Python linter failed, and so did the new `test_overloaded_core_suspends_aircraft_whose_fuel_cuts_still_execute`: an aircraft was suspended before it had flown. Both were fixed before the merge. |
| 35fa57b0 | idle | Passed in 2,195 s, and again in 2,182 s. |
| b1b060e0, a trial merge of unfinished branches | a load average of 50 to 250 from other work | Complete in 3,265 s. `test_commands_after_a_failed_fsync_are_durable` and `test_added_aircraft_takes_commands_and_keeps_them_after_a_restart` failed, each while another test saturated two of its four cores at real-time priority (bug 763). |

| Failure in ddf2f1c7 | Cause |
|---|---|
| `test_stalled_disk_violates_only_the_record`, twice | The hosts were overloaded, and suspended aircraft, which the test forbids. |
| `test_power_cuts_of_three_machines_in_turn_violate_nothing` | The same: its logs show suspended aircraft until the timeout. |
| `test_run_performs_changes_and_faults_follow_their_processes` | Two commands executed 6 and 11 frames after their first binding (P3), on starved cores. We count it as bug 1010, without a trace of its record. |
| `test_click_selects_one_of_4000_aircraft` | The test's own mock was too slow ([952](../bugs/952-large-reply-through-the-browser-driver.md)). |

## Seeds

With the changes to the uplink, the coordinator and the checker, the seeds 8200000 to 8204999 and 7703149 passed. Later changes to the checker were covered only by CI's seeds.
