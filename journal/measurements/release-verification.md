# The release's seeds, model checks and planted bugs

Every run is listed, and none was repeated for a pass. They shared one 32-core machine with builds and CI, and what had not ended by the release is marked so.

## After bugs 1500 to 1683

| Code | Run | Result |
|---|---|---|
| A trial merge with the onboard fixes | seeds `9500000..9505000` and the fixed ones | 3 of 5,152 fail: two by [bug 1670](../bugs/1670-controller-moves-before-its-log-is-read.md), now fixed, and one by bug 1600, which is open. |
| The first fix of bug 1650 | seeds `9600000..9600300` | At least 5 fail, so that fix was replaced. |
| Its second fix | the same | 0 fail. A run of 10,000 was stopped after a third, for the next fix. |
| All fixes but that of bug 1682, which needs process IDs that the simulator does not give | seeds `9700000..9710000` and the fixed ones | 2 of 10,155 fail: [bug 937](../bugs/937-late-command-in-one-seed.md) and [bug 1710](../bugs/1710-voting-channel-is-reported-silent.md), both open. |
| All fixes | the 38 planted bugs that name a test | All are caught. Those for the simulator and the model were not run again. |

The models ran only at CI's bounds, except for `lanes-recovery` and `lanes-safe-recovery`. The rest of this page is of earlier code.

## Seeds

| Code | Seeds | Count | Failing |
|---|---|---|---|
| An early build with the changes' faults | the odd ones of `8000001..8001200` | 600 | 0 |
| The protocol changes of the release, before the replay window | `9000000..9005000` and the fixed seeds | 5,150 | 2 |
| The same, with the replay window | `0..2100` and the fixed seeds | 2,246 | 0 |
| 1a16431a | `0..2100` and the fixed seeds | 2,247 | 0 |
| 1a16431a | `9100000..9102500` | 2,500 | 0 |
| 1a16431a | `9102500..9105000` | 2,500 | 0 |
| 1a16431a | `9105000..9107500` | 2,500 | 0 |
| 1a16431a | `9107500..9110000` | 2,500 | 1 |

So 10,000 of the 10,000 new seeds have run on 1a16431a. Later commits were not simulated here, except by CI.

- **33647** had a gap that never ended. A relay's replay window dropped a reordered burst: see [bug 666](remaining-seeds.md). With all four fixes, the build that had failed that bug's four seeds passes them.
- **9000826** showed a cancelled fuel cut as `unknown` for 0.4 s. The simulator applied a relay's omission after the gateway's removal of duplicates, so it hit the other relay's copy too, which no relay can do.
  It now applies the lie before the relay sends. A reviewer who did not write that change accepted it. The seed is a fixed seed.
- **9107793** is open (bug 803). A deployment restarted channel 0, and the gateway died 2 ms later for 0.94 s. The channel voted again only 0.1 s after the gateway's return, which is over P5's 50 frames.
  By inference, its peers' hosts had not yet got the version with its new keys, and only the gateway delivers it. No other promise was violated.

## One faulty machine or channel

| Conditions, on 1a16431a | Result |
|---|---|
| `machine-down.toml`, seeds `9100000..9100040`: 1% loss, and one machine down throughout | 0 of 2,400,000 frames missed; 992 of 992 commands executed |
| Eight aircraft on nine hosts without loss. Each of the three channels lies in each of nine modes, for 7 s and two seeds. | 0 of 151,200 frames missed, and no process moved |

`p1_no_byzantine_channel_changes_a_bit_of_any_output` compares the outputs' bits, in CI.

## The production code's model, at its large bounds

| Scenario | Deviations | Schedules | States | Result |
|---|---|---|---|---|
| `stalls` | 2 | 14,192 | 438,389 | no violation |
| `device-restarts` | 2 | 16,033 | 366,054 | no violation |
| `lanes-recovery` | 2 | 31,509 | 48,714 | no violation; the goal `SafeState` is not reached (exit 1) |
| `lanes-surface-restarts` | 2 | 20,568 | 64,769 | no violation |
| `lanes-interruptions` | 2 | 62,617 | 230,337 | no violation |
| `recovery` | 2 | 73,174 | 179,821 | no violation |
| `reset` | 2 | 136,087 | 243,135 | no violation |
| `surface-restarts` | 3 | 124,675 | 978,251 | no violation |
| `devices` | 2 | 299,803 | 924,677 | no violation |
| `cancellations` | 3 | 421,473 | 1,141,261 | no violation |

These ran only at CI's small bounds: `lanes-lying-channel`, `lanes-lying-controller`, `quorums`, `lanes-restarts`, `lying-channel`, `lying-controller`, `outages`, `restarts`, `resubmission`, `lanes-two-certificates`.
`lanes-recovery` misses the same goal on a build from before the release's last protocol changes. [Bug 802](../bugs/802-lanes-recovery-misses-the-safe-state.md) has the cause.

## The abstract models

None has a violation. The surface's, the replicas' and the move's ran on an earlier build, with the same source of the models and of `crates/device-store`.

| Run | States |
|---|---|
| `surface-model 3 2 0` | 547,146 |
| `surface-model 3 2 1` | 2,361,687 |
| `replica-model` | 22,168 |
| `replica-model --replica-restarts 1` | 441,503 |
| `replica-model --barriers 2` | 480,931 |
| `replica-model --moves 2` | 671,204 |
| `move-model --frames 1 --timeouts 1` | 972,540 |
| `move-model --frames 2` | 14,004,189 |
| `transfer-model` | 3,564 |
| `command-model --devices 0 --last-frame 5 --faults 3` | 777,427 |
| `command-model --devices 0,1 --last-frame 4 --faults 1` | 472,675 |
| `command-model --devices 0,1,0 --last-frame 4 --faults 0` | 984,269 |
| `command-model --devices 0,1 --last-frame 2 --faults 2` | 3,116,177 |
| `command-model --devices 0,0 --last-frame 2 --faults 2` | 3,611,968 |
| `command-model --devices 0,1 --last-frame 4 --faults 2` | 12,875,041 |

`models/journal_model.py` also exits with 0.

## Planted bugs

Five of the 91 did not compile, so the script could not run at all. CI checks only that each edit applies. They were rewritten as whole expressions.

| Check | Bugs that name it | Caught | Not caught | Not run |
|---|---|---|---|---|
| simulator | 53 | 35 | `lock-not-shared`, `setpoint-not-written-ahead`, `skipped-setpoints-unlisted` | 15 |
| test | 38 | 37 | `old-closure-accepted` | 0 |
| model | 33 | 5 | none | 28 |

The first eight bugs had the default of 2,000 seeds. The others had only 40, so "not caught" by the simulator does not show that a bug survives the default.
`old-closure-accepted` survives its test, which therefore no longer protects that rule. Whether another rule now makes it harmless was not analyzed.
The model check of `two-acceptances-in-a-frame` was stopped after an hour of CPU time without a counterexample, and the later model checks were not run. The simulator catches that bug.
