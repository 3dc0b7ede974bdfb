# The checks that the bug fixes changed

A model that wrote none of the changes compared f26ba4d with 829db40, and the reproduction scripts with d83217a. It read about 130 hunks that remove or
change a line of a test, checker, simulator, planted bug or CI step, and the changes of the fault model. It compared 142 changed scripts without their
docstrings and comments: only the runner and `check_history.py` differ. It built and ran nothing, so the verdicts are model-labelled.

## Weaker

| Where | Commit | What passes now | Smallest repair |
|---|---|---|---|
| `crates/airframe/src/real_time/tests.rs:226`, `real_time/mod.rs:459` | 89590de, 01fca4c | The case `(Some(revision), None, 1000, Unknown)` of `p2_checkpoint_denies_an_effect_only_with_evidence_that_it_is_current` was deleted, and then the `forget_boots()` that it tested. An airframe that takes its checkpoint for proven, and finds the physics far ahead of it, answers `NotExecuted` where it answered `Unknown`. A wrong answer needs stale volatile memory, as after the restore of a machine's snapshot, and was not reproduced. | Call `forget_boots()` when a step above `self.step` is adopted, and assert `Unknown` in the `[500; 3]` case. |
| `reproductions/run_reproductions.py:152` (a new CI step) | b02f3c5 | With `--expected-failures` only exit code 0 fails. A script that fails in its set-up or times out counts as showing its bug. | Fail on any exit code but 1, and allow 0 only with `is_intermittent`. |
| `docs/fault-model.md:65` (an added limit) | 633c3a4 | An ID whose first use is in another aircraft's gap makes a second command, where API-1 promises 409. The old limit named only another actuator. No expected failure shows it. | Add an expected failure and a known issue. |
| `docs/fault-model.md:70` (an added limit) | cd98f4d | An actuator's first command can stay `unknown` after eight restarts of which the gateway misses four. It is the remainder of bug 11. No expected failure shows it. | The same. |

`.ci/run` and `expected-failures.toml` refer to the README's known issues, but the README of f26ba4d has no such section.

## Justified by a changed and stronger behaviour

| Change | Why |
|---|---|
| A typed ID is tested with a dead controller or a dead actuator, no longer with both | With both it now gets 503, so that it can't be reused (bug 31). A unit test asserts that, and the cost is recorded. |
| Refusals and cancellations are `unknown` until the aircraft has stored them (protocol, gateway and browser tests; a limit of the fault model) | Replicas no longer show a refusal that they can lose. The tests still require the final state, and the simulator's excuse for such refusals is gone. |
| The checker's excuses beside gaps: late acknowledgements, hidden submissions and unchecked frames | Each needs a gap in the record, and has a test in which a true violation beside the gap is reported. |
| `api.gap` looks for the gap of the actuator that the error names | Another actuator's gap can now hold an ID. The clause against a lockout is unchanged. |
| The airframe's other tests of recovery, write-ahead and syncs | Barriers and quorums replaced the mechanism. The cases are in `recovery.rs` and `replication/tests`, and a replica's disk no longer counts as proof. |
| A stale disk beside shared memory gives `Executed`; an unconfirmed effect is late on any clock; a restoration waits 151 frames after a closure | Each test asserts the exact new result. |
| `connecting`, the choice between equal clock clusters, a safe state's time, and the wait of an ID without an issue time | The expected values follow the fixes, and are as exact. |

## As strict or stricter

| Change | Why |
|---|---|
| `one_machine_down_costs_under_10_frames_per_million…` runs 15 seeds, not 3, after it failed with 2 of 180,000 frames | The rate and the longest run are the same, and the three seeds remain. With independent misses, a build at 10 per million passes either test in 46% of draws, and one at 20 in 0.7%, where it was 13%. A build at 3 per million failed the old test in 10%. |
| Two tests that need namespaces are `#[ignore]` | A new CI step runs them, and they fail where they used to skip. |
| MAVLink's unit test of retransmissions was deleted | Its cases are in `calls_tests.rs` and the pymavlink tests. |
| The simulated client generates an ID on `ControllerUnheard` | That cause was part of `RecordMissing`. |
| The checker ranks commands by `position`, and an inherited effect needs a restart of its device | The first reports a wrong order in its test, and the second removes an excuse. |
| The export keeps aligned time monotonic | JSONL's `time_ns`, which the independent check judges, is unchanged. |
| Three planted bugs; the model's goal `ResubmissionRecognized` | They follow the changed code, with the same scenario or test. |
| The browser's retry test restores its route after the second press | It requires the same ID and one execution, as before. |
| `check_history.py` takes a list of clauses; mypy and two Ruff rules skip the scripts | The default is unchanged, a named clause fails if it was never checked, and only new files are skipped. |
| Damaged headers, version 3 journals, signals and conformance defects | They have more cases or higher minimums. |
| The fault model's other changes | Their limits are narrower, and two are gone. |

## Afterwards

The runner now requires exit code 1 of an expected failure, and the README has the known issues. The reader did not see the changes after f26ba4d.

## From f09077b to 92e76f5

Another model, which wrote none of these changes, read the changed and deleted lines of the tests, checkers, simulator, planted bugs, scripts and manual, and commit d50323d.
It compared with f09077b, and relied on the review above for the step to 829db40. It ran only the restored cases, so the verdicts are model-labelled.

### Weaker

| Where | What passed | Repair |
|---|---|---|
| `test_p2_mavlink_attempts_are_shared_by_the_replicas` uses one socket | A program's next run gets no acknowledgement at another replica. 829db40 gives one, so MAV-1 and MAV-2 are weaker. [Bug 210](../bugs/210-copy-on-slower-link.md) has the argument. | The case is back, and the product fails it: an expected failure and a known issue. |
| The layout test of an unknown predecessor lost "one of five replaced, all blank" | That fleet started, and now waits. [Bug 173](../bugs/173-first-change-after-upgrade.md) has the argument. | The same. The dropped case of two replaced blank hosts is back too, and passes. |
| The controller log's compaction test lost its late copy of an old record | That test no longer shows that such a copy stays out of memory. | None yet: append `setpoints[..2]` again before the assertions. |
| `precedes_record` (bug 301) | In a service, an unbound command's false acknowledgement for a frame before the record, or its false `failed` before the first signature. | None: a correct flight on an older journal leaves the same events. Scenarios and the simulator have no such excuse. |

### Justified

| Change | Why |
|---|---|
| `P4.physics` uses the binding channels' clocks in a cold start | The 4 ms remain. Its test reports an effect that is 5 ms late for a step in either direction, and the outputs' times excused one of those. |
| The deleted expected failure of `P2.once` | It required a violation of a correct flight. Its replacement has that flight and a repeated effect. |
| The checker's other excuses (bugs 299, 300, 302) | Each needs a gap or a gateway's restart, and has a test in which the true violation is still reported. |
| `api.gap` reads the aircraft that the 503 names; a reset is recomputed with its own setpoint | They follow the product, and are as exact. |
| The simulated devices have one clock (bug 252) | A deadline keeps its remaining time. Only seed 627 tests it. |
| `command_that_is_sent_when_the_whole_host_is_killed_has_an_outcome` (d50323d) | It required no execution, and now exactly one, in the reply and the record. That is B2, and as exact. It no longer covers a refusal after the kill. |
| Two scenarios of `id_memory`, the waits of generated and typed IDs, and the operator's setpoint for a failing law | Commands now resume, wait or are rolled back. Each test still asserts one exact result. |
| Two MAVLink unit tests expect a repeat where they expected a new command | Bug 210's rule. One also asserts the window's end. |
| The other layout tests | Every row of the waiting table remains, and three are new. A removed aircraft's move is required one change earlier. One asserts `layout_id` in place of `is_moved_in`. |
| `full_disk_blocks_election` has another set-up | Its verdict is unchanged. We did not see the new set-up fail on a build with that bug. |

### As strict or stricter

- "Allow the safe output 160 ms again" restores f09077b's limit and test exactly.
- The narrowed excuses of [bug 110](../bugs/110-checkers-excuses.md), and the simulator's rule for waivers.
- The planted bug `reset-forgets-setpoints`, the conformance test, the airframe's seeded test and `determinism`'s cases.
- The other scripts changed only in their docstrings or gained variants. Those that left `expected-failures.toml` must now pass.

The simulated disk answers a read of the log at once and has no separate segments, so the simulator covers no slow read or lost segment.

### Promises

These are weaker than at 829db40, each with a file here: MAVLink's repeats (210), a removed aircraft's data (240), blank hosts (173), a refusal that waits for a controller's sync (250),
a cancellation that is lost with the journal (311), a delayed first attempt (25), and outcomes older than the record (301). We found none without one.

## From 92e76f5 to 5a1915bc

A third model, which wrote none of these changes, read every changed or deleted line of the tests, checkers, mocks and scripts. It ran the MAVLink simulation with single excuses removed, one
seeded test of the airframe, and six scripts. The other verdicts come from reading, and all are model-labelled.

### Excuses that hide a bug

| Where | Evidence | Now |
|---|---|---|
| The airframe's seeded tests accept `Failed` after an effect, if the physics has restarted (a0707d69) | On real processes, an applied release ends as `failed`. Nothing listed it. | [Bug 550](../bugs/550-restarted-physics-fails-applied-effect.md): a known issue and an expected failure. |
| The MAVLink simulation excuses a stale fuel cut after any earlier one at its replica, where that one had to be handled (92720b3a) | With the old excuse, 13 of the 3,000 default seeds fail, from 162. So the rules' table measures rule 1 with a weaker check. Such executions are no more frequent: 73 in 15,000 seeds, and 78 on e265c804. | A second expected failure of [bug 402](../bugs/402-mavlink-stale-frame-equals-new-request.md). The excuse no longer covers signed links, which need it in none of 30,000 seeds. |

### Weaker, with a sound reason

| Change | Why, and what passes |
|---|---|
| The other exceptions of `simulation/checks.rs` | They belong to new checks or to the new workload, and bugs 126, 210 and 402 list them. Without `equals_retry`, 11 and 35 of 3,000 seeds fail. Signing doesn't prevent them: in seed 969 a rejected setpoint executes. |
| `LevelChecker` accepts a forked copy's valve | The check is new, and bug 391 lists the case. Seed 2757 still fails, beyond the default 96. |
| `check_history.py` takes a discrete command without `executed_frame` to be anywhere in its window | Bug 270. It needs no fault for that, but the effect's time and order are still judged at the physics. |
| Five tests of ground replicas were deleted | So was the mechanism, and bug 150 is an expected failure again. The scripts of bugs 331 and 333 pass only because nothing is acknowledged. |
| A lane's missed counts are 0 and 89, not 5, 49 and 99; a new leader shows `unreachable` after 1.5 s, not 1 s | Bugs 442 and 448. The values are as exact, and the costs are recorded. |
| `fleet_setpoint_expires_on_long_link` uses each command's `ttl_ms`, not 10 s | Bug 324 extends it, and a browser test bounds the extension. |
| `reporting_physics.py` omits `applied_effects` from a new model | Bug 370 changed the interface and the bridge alike. A server with the old rule still has that bug. |

### As strict or stricter

- The safe output's limit is 145 ms, not 160. A stall excuses only its part before that output, and a test has both sides.
- The conformance test rejects `Failed` after a power cut. The airframe's mock resets its levels in a new session, as the bridge does.
- The compaction test has its late copy again, in a refill's order, and allows two records fewer in memory. The layout case of bug 173 is back, and passes.
- `find_leader` finds the real leader (bug 446). The four earlier scripts that use it each passed one run.
- The expected failures of bugs 102, 270, 419 and 445 must now pass. The rest of 102 and 445 has new ones. Bug 251 has kept its two, since [its last fix was reverted](../bugs/433-command-ahead-of-fuel-cut-given-up.md), and has a third.
- A negative `deadline_s` counts as no output, and `full_disk_blocks_election` has a variant with a submission.
- The other changes follow a signature, a message's text, a helper's extraction or a test's ports.

### Promises

Each limit that the fault model has gained since 829db40 is narrower than before, or has one of these:

| Limit | Promise | Known issue | Argument in the journal |
|---|---|---|---|
| An ID is reused on another aircraft | API-1 | 31 | |
| A delayed first attempt | DUR-2 | 25 | |
| A cancellation is lost with the journal, or is in a silent controller's log | API-5 | 327, for the second | 311, 327 |
| A command is not resumed with a silent controller or an unproven mark | B2 | 105 | 105, 327 |
| A refusal or a loss is `unknown` until the aircraft has stored it | B2, B5 | | 30, 250: an earlier one would break API-2 |
| A command stays `unknown` after many restarts | B2 | 11, 104 | 104 |
| Frame numbers repeat; a clock steps | FLT-3, B4 | 107, 108 | 107, 108 |
| A dead actuator's delay on a long link | API-7 | 251, 431 | |

## From 5a1915b to 70308360

A model that wrote none of these changes read the changed tests, so the verdicts are model-labelled.

| Change | Verdict |
|---|---|
| Three tests of `renewal.rs` are expected failures | Their limits are unchanged. Their fix was reverted (bug 433), and bugs 251 and 431 are listed. |
| Two tests of `real_time/tests.rs` answer an effect's first step, not the latest | As strict. A new test has the later step, whose failure is now `Unknown`. |
| The replication tests lost `interrupted_effects` | Stricter: no effect is excused after `Failed`. |
| The layout tests use `tokens.json.gateways`; `files.rs` has a helper | The same cases and assertions. |
| `check_history.py` accepted a null `executed_frame` for any discrete command | Too weak. It now needs a fault that can have ended an airframe's process while the command was open, which in one run held for 17 of 474 commands. |

The next two are as strict.

`signal_gateway` in `tests/replicas.rs` waits until every thread has stopped. `is_new_id_does_not_outlive_its_retry_in_a_paused_replica` had failed once with a 503 for catching up, and a stop 50 to 300 µs
after the request gave the same reply in three of three runs. The bus test `background_socket_is_read_first_and_does_not_wake` no longer binds a port twice. No assertion changed.
