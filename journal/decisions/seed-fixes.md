# Fixes for the failing seeds of 7151f6f

Commit 7151f6f failed 83 of the seeds `0..102400`. Eight fixes make 71 of them pass, which `.ci/fixed-seeds.txt` lists.

| Cause | Fix | Seeds | Regression test |
|---|---|---|---|
| After every process had restarted on a stale or empty disk, the gateway took an ID's absence from the logs as proof. A setpoint executed twice, and a refused command executed. | A command issued before the gateway's start needs a controller, or its discrete actuator, that has run since. | 27975, 43352, 66530, 68696, 70365, 78694 | `p2_retry_of_a_setpoint_does_not_…`, `p2_retry_of_a_refused_command_does_not_…` |
| A boot on a stale journal imported a later command. The next boot took that import for the journal's own end, and resumed an unsigned command that had been overtaken. | An unsigned command is compared with `complete_through`, which no import raises. | 5913 | `p3_second_boot_on_a_stale_journal_…` |
| A controller's partial log stored the journal's last sequence number, and the next boot compared it with `complete_through`. That lags while a log is unread, so an intact journal looked lost, and no typed ID was accepted again. | The log stores `complete_through`. | 832, 1761 and most of the 50 with no outcome | `p2_kept_journal_that_was_written_while_an_actuator_was_down_…` |
| A lane that could not send to its peers knew a lock that they lacked. The channels built on it, and the majority refused 11 frames. | A lock that two lanes still lack after two frames is no parent. | 16809 | `f3_lock_that_two_lanes_still_lack_…` |
| Unsynchronized replies counted towards the size that makes a pair a minority, so a starting computer preferred an actuator's wall clock to two running clocks. | Only synchronized replies count, and a pair has no sensor. | 74772, 36540, 22932, 39730, 45194 | `starting_computer_prefers_two_running_clocks_…` |
| A controller merged the lanes' delivery runs, which restarted lanes forget. Each controller kept its own older run, and both stayed active. | The newest status replaces the runs. | 19773, 65827 | `f2_computers_agree_on_the_active_controller_…` |
| A lane that joined a history late brought a newer base, which nobody recorded. The checker saw a fork. | A lane records each base that it adopts. | 28339, 29853, 46481, 48033, 68849, 73179 | `newer_base_that_a_late_lane_brings_…` |
| False alarm: the checker looked for an applied record's votes only among those that it had not yet moved to `unapplied`. | It searches both queues. | 18570 | the seed |

Each test fails with its fix alone reverted. The model check passes at its small bounds.

## A passing seed proves little

A seed fixes the random numbers, and not the schedule: any change of messages moves the later faults relative to the protocol. Each fix
was switched off alone, and on alone, for the 24 seeds with a violation other than a missing outcome. With all of them off, all 24 fail.

| Fix | Seeds that pass with only it | Seeds that fail without only it |
|---|---|---|
| absence | 7 | 3 |
| overtaken command | 3 | 0 |
| unshared lock | 1 | 0 |
| clock | 16 | 4 |
| delivery runs | 9 | 1 |
| base | 6 | 1 |
| checker's votes | 1 | 1 |

The clock fix "fixes" 16 seeds, among them 78694, whose cause is in the gateway. With only the partial log's fix reverted, 28 of the other 50
fail. So the first table assigns a seed to the most specific fix that makes it pass, which is an inference for the seeds after a row's first.
The first plan was to pin seeds as regression tests. For two fixes no seed would have failed, so each protocol fix has a scripted or unit test.

## The clock fix and liars

One lying computer gains nothing. Ignoring an unsynchronized reply equals losing it, which the network could already do. A pair needs a healthy clock within
4 ms, and moves a starting computer at most 2 ms from it.

The first form of the fix was wrong for a lying computer together with a lying sensor, which the simulator also draws. At a cold start they
are the only synchronized witnesses, and so a majority. If both echo each prober's time, every computer keeps its own wall clock, and the aircraft
never flies. 7151f6f took the actuators' time and flew. So a pair has no sensor:
`cold_start_converges_while_a_computer_and_a_sensor_confirm_each_clock`.

## Not fixed

- A retry that is issued after the gateway's start still executes twice if every copy of its outcome is lost.
- The unshared lock still costs 2 frames.
- Seed 53689 passed with the first form of the clock fix, by timing alone. After clock steps of 104 s on several hosts, the gateway signs an expiry that
  far ahead, and later commands wait behind that command.
- Two further changes of the checker made 46555 and 69200 pass, by wider excuses: for a partitioned computer beside a wrong clock, and for a cancelled
  setpoint that is `unknown` before it is `refused`. They were left out.
