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
