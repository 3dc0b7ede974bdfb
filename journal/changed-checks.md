# The checks that the redesign changed

## Problem

The surface's history and the command chain deleted or altered about 110 tests, and several clauses, goals, planted bugs and simulated
faults. A replaced check must be as strict. Each change since 7151f6f was read apart from its writing, except the promise check's. The
verdicts are model-labelled.

## Weaker, and restored

| Change | What it let through | Now |
|---|---|---|
| The simulator kept the devices' memory if any fault could hit the journal and any other a controller, a host or the network | The loss of the journal and a device beside one healthy controller, which P2's assumption covers | Kept only if both controllers of that aircraft can be hit or cut off |
| Replicas kept each refusal above the device's mark, read after the device had lost its memory | Every refusal counted as unreached | The mark is read first |
| A lane with a clock fault was not judged for a late record | A record or an output that nobody voted, over 128 frames late; a wrong output at any age | It must equal what was judged for that frame |
| An omission needed a witness on another host than the sensor | A liar's omission while the only healthy channel is beside the sensor | Only while such a channel is healthy |
| `lock-not-shared` and `seal-not-verified` were dropped | Both mechanisms remain | Planted again |
| Sequence numbers started above their power of two | No number passed one | They pass 2^21, 2^32, 2^53 and 2^63 |
| A setpoint that only the surface remembers, a setpoint that a stale journal shows as queued, and a refusal during a slow fsync | No test of the retry | It is neither signed nor refused |
| The time to live's test issued its command 1 s ago, not 10 s | The reason was a removed mechanism | As before |

The first row hid two wrong results. Both need the journal and the devices to lose their disks together.

- The gateway took the empty controller's answer after 2 s without the other, which was running with an intact log. A retry then executed
  again, or was refused. With 25% bursty loss on the ground link, 15 of 200 seeds failed; with 5% independent loss, 0 of 100.
  A blank mark is now a stored gap until both controllers are read. Waiting for both at
  every start would lock typed IDs out while one controller is dead. With two empty restarts 0 of 100 seeds failed, and with a stale one 4 of 100.
  So a device that can't prove its memory current now stores that, and reports it with its mark until it accepts a closure at or above the mark.
  The gateway stores the same gap for it, and still merges the mark: 0 of 100 fail. The flag is durable, since the next start may be a current one.
  A closure from before the loss that arrives within its 1.8 s clears the flag too, just as it gives a blank device a mark.
- A single gateway showed a refusal that only the device's mark held, and its retry executed. 7151f6f had waited for a controller.

The condition is still wider than the assumption: it is fixed for a whole flight, and a randomly drawn controller counts as both.

## As strict or stricter

| Change | Why |
|---|---|
| The checker's four loosened clauses; its tests of the safe state and the reset | The excuses are gone, and the surface's own events decide. The old tests remain for version 2. |
| A dead channel and a lying sensor; a typed ID with a dead controller; the fault that was withheld behind slow clocks | 0 missed frames, `executed`, and never withheld. Both clients type every second ID. |
| A lane's clock is judged at its own application | It also judges a lane whose fault had ended by then. |
| The false alarms of 402eb86 | Each needs its own evidence: a delivery, another host, or a value outside the envelope. |
| The lost receipt at 4 ms | The surface's fsync takes the extra millisecond, and the final deadline is the same. |
| A setpoint that one lane applied | The majority's record bypasses it, and the test names the exact frame. |
| A restored setpoint; a shared system ID; the flood; `damaged-2`; a datagram from the future | The same assertions on another trigger, action, shorter time to live, file or threshold. Another test denies a copied release. |
| The regenerated journal of version 1 | 41f8a46 wrote it, and every field is still compared. |
| The Raft simulator's disk delay | It is 0 in the old tests, whose random draws are the same. |
| The `test` key of a planted bug | No earlier bug left the simulator for it. The tests must pass without the bug. |

## Removed mechanisms

| Check | Where its promise is tested |
|---|---|
| The goals `OlderRecordRecovered` and `Unknown` in some scenarios | `lanes-restarts`; `stalls`, `device-restarts` and `surface-restarts` |
| Recovery from peers, intents, lock files and new histories, with their planted bugs | `surface.rs` and the surface's bugs |
| The logs' import, cursors, gap markers and copies, and the search by ID | `id_memory.rs`, `gateway_restart.rs` and the chain's bugs |
| A late import's conflict; the merge of a diverged journal | 503 with nothing stored; the kept journal and `gerrow restore` |

Two outcomes are no longer recovered when the journal and both controllers are lost: a refusal and an executed setpoint. They end in a gap.
With a user's surface, which records nothing, a needless reset is no longer a violation, since that surface may have restarted.

## Planted bugs

69 of 70 were caught. `no-fencing` survived the model's `devices`, and the simulator had not found it after 5 minutes: a command that is
signed again for the next boot learns of the stray execution, and reports it. It needs a command that is not signed again. The new
`cancellations` catches it with three deviations, and `actuations-in-flight`, which also restarts the controllers, in 2 of 16 seeds. Shorter
times to live alone failed 2 of 144.
