# Second reading of the tests that changed after 70308360

A model that wrote none of these changes read each change to an existing test, checker, mock or script. The verdicts are model-labelled, and come from reading: it ran none of these tests.
The [earlier readings](changed-checks-since-829db40.md) end at 70308360.

## Weaker

| Change | Was the old test wrong? | Now |
|---|---|---|
| `host_carries_no_operator…` lost the case "it stays, with only an earlier release's manifest" | No. The fix of bug 429 gave that behavior up, since a foreign fleet's host has the same files. | An expected failure of bug 427. |
| `p2_effect_that_was_taken_back_is_denied…` has physics with `applied_effects` | It required a denial that is unsafe in the equal history of bug 395. | An expected failure of bug 574. `p2_fault_of_one_machine…` is unchanged, but passes only because its 60 seeds end before the first that fails, 71. |
| `check_late_restarts` marks the late observers as silent, and counts one process's events | Not for three restarts, which passed with a healthy status. | It has both statuses. |
| The checker omits "no applied frame" after any `size_bound` gap | Yes, if no frame remains (bug 532). The excuse also covered a remainder with only missed frames. | It no longer covers that. |
| `replica_that_joins_another_gateway_in_a_move…` has the host leave in an earlier layout | No. It lost the host that leaves and joins in one move. | Both cases have a test. |
| `cancelled_release_after_restart` no longer waits for `cancel_requested` | Its search of the history now outlasts the interval under test (bug 435). | The verdict at the physics is the same, and a late cancellation can only fail it. It no longer shows that the cancellation is stored at once. |
| `frame_from_another_ip_address…` takes a retransmission after 20 s for another client's | It required the wrong `ACCEPTED` of bug 529. | A case at 9 s replaces it. Known issue 529 has the `DENIED` that this costs. |

## As strict or stricter

| Change | Verdict |
|---|---|
| `command_is_resumed_only_above_every_mark_of_complete_chains` | One case required bug 486. The refusal is still required for an expired version, and a scenario has the overtaken command. |
| `summary_has_the_console_s_recent_fuel_cuts` | An exact list as before. Any client's cut now supersedes a MAVLink restart, so the summary needs it. |
| `altitude_and_airspeed_are_checked_against_every_value…` | The lanes report the setpoints that the test assumed. No case changed. |
| The four tests of `real_time/tests.rs` | One more reply gives the server's step (bug 572). No assertion changed, and `p2_unsent_effect_is_not_confirmed…` covers the first reply. |
| The MAVLink simulation | Stricter: its excuse for a stale fuel cut now needs `confirmation` 0, and ends at a superseded re-arm. |
| `check_history.py`, `isolated_lane_inflates_missed_count`, `browser/test_events.py` | Each only gains a clause. |
| `fetched_command_has_no_position_above_one_that_was_accepted…` was deleted | It required bug 434. `positions.rs` has its result for a final command, and an exact one for an open command. Its neighbour now reads the stored rows. |
| The expected failures of bugs 261, 436 and 447 must pass | No case is lost. That of 261 allows 1,400 frames, not 500, for 32 cases with round trips of up to 1.2 s. |
| The test of bug 487 is an expected failure | Its limit is unchanged. The fix was reverted, and the bug is listed. |
| Two tests of the promise check remove a competing delivery (bug 505) | Their input was ambiguous on slow cores. The checker and both sides of each assertion are unchanged. |
| `delayed_first_attempt_executes_twice` detects the start by the events | Needed to keep the attempt inside the gap. |
| The other token and layout tests, mocks and scripts | They follow a signature, a new message or the documented procedure. |

## Races in new tests

| Test | Race | Now |
|---|---|---|
| `check_failure_after_each_reset` | It waited for the initial heading, which a status from before the setpoint also has. | It first waits for the new heading. |
| `restart_that_arrived_before_a_repeated_fuel_cut_is_rejected` | Its retry counts as a retransmission if the commits before it take 0.4 to 2 s. | It retries after 2.1 s. |

**Wrong guess.** The mock of `run_uplink_with_replies` seemed to depend on a time query under 5 ms. The client repeats that query only for a setpoint, and a mock with replies 10 ms late got the same requests.

## Promises

The manual was compared with that of 829db40. Each promise that it states more weakly has a file here: a liar's choice (109), a cancellation's race (28), a failed commit (13), a delayed first attempt (25), the end of a gap (136),
a failed effect that is `unknown` (395, 550), the limit of connections (67), a full tab (282), omitted observations (86) and frozen sensors (89, 291). The fault model had lost the 2 s for a dead actuator, which is restored.
Claims that a known issue contradicts now link to it. The simulator's result for `0..102400` was undated, and is of commit 0f7f34b.
