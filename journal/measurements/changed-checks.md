# The checks that the redesign changed

## Problem

The surface's history and the command chain deleted or altered about 110 tests, and several clauses, goals, planted bugs and simulated
faults. A replaced check must be as strict. Each change since 7151f6f was read apart from its writing. The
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

## The fixes that followed the campaigns

These verdicts are model-labelled too. With the three tightened checks, seeds 0 to 599 and the 134 of `.ci/fixed-seeds.txt` pass.

| Change | Verdict | What would pass | Now |
|---|---|---|---|
| The simulator's waiver of a gap | Wider | A gateway that never finishes reading the controllers, on any lossy ground link; one that never fetches a record that a controller holds, if faults hit both | Neither is waived. Seeds 0 to 199 count as many waivers as before. |
| 312e60e: an expiry behind a backlog | Wider | An overloaded aircraft that stops executing altogether, since refused commands counted as backlog | Only executed commands count, so the aircraft must have held 20 a second. |
| a5c74a2: gaps from a command's bindings on | Wider | An acknowledgement without an effect, if a channel binds the command again later, near an unrelated gap | Only the first binding counts. |
| faa8c28: a move that only the next epoch shows | Wider | A setpoint that a descendant moved late, just before a kill destroyed that event | Kept. No record has the move's time. |
| 9cbfe6a: a move that a stalled surface may have taken in a gap | Wider | An acknowledgement between the devices' acceptance and the move, just before a gap in the surface's record | Kept. The record allows the earlier move. |
| 9cbfe6a: the findings of an inferred effect wait | As strict | An effect that a lane claimed, or a client saw, is never retracted. | |
| 9cbfe6a: the hosts' time axis | As strict | It changes no clause or limit. The joining of sessions that share no frame time was not read. | |
| c505e09: at most a frame between two ticks | Wider | A device process whose own work delays its ticks. It records that as a stall, which the checker subtracts from a late safe output. | Kept. The promise check's `P5.safe_output` uses the physics' times, and subtracts nothing. |

A gap is still waived whenever the ground link can lose datagrams, the journal can be lost and neither controller has the record. A gateway that sent no copies would pass on such a link, and fails on one without loss.

### The promise check since 64b7c1d

The table has the verdicts of that reading, and the list below it what has been narrowed since.

| Clause | Verdict | What would pass |
|---|---|---|
| `may_forget_refusal` | Wider: it no longer needs the loss of both controllers' logs | Three replicas that never close a refusal at its device. A fault of any one replica or lane excuses the next 4 s, although the others work, and the last second before the journal's loss needs none. |
| A final state that becomes `unknown` after overlapping faults | Wider | `executed` shown as `unknown` with intact logs and no gap in the status. Only a 404 and the flight's end require the gap. |
| `has_lost_only_receipt` | Wider | On one host, any signed command that no controller confirmed stays `unknown` if the airframe's disk is lost within its time to live, also one that the device had closed before. |
| `has_hidden_input` | Wider | Channels whose states diverge, with equal outputs, in a frame with a renewed setpoint. |
| `find_witness`, as of fb82bd7 | Wider | On one host, within 100 ms of the loss of the airframe's disk, a second effect that takes the ID of another delivered command of that action. |
| An early sample in a cold start | Wider | One that no output used, or whose values a later sample of that frame repeats. Neither changes an output. |
| `api.gap` | New, with a hole | A gap that rejects a generated ID within 6 s of a gateway's fault, which is when gaps begin. That 503 was excused before too. |
| `P2.once`, `P2.resend`, `P1.history`, `P1.lanes`, `P4.physics`, `P5.reset`, `P5.safe_output`, `failed` as a final state | Stricter | |
| A locked-out ID in `P2.outcome` and `P5.refusal` | As strict | `P2.settled` and `api.gap` judge it. |
| Missed frames by the host's time; a lane's safe state by the surface's; a move that the physics or the next epoch shows | As strict | Each needs its own evidence. |
| The physics' deadlines and steps; the retry at the next replica; a liar's switchovers | As strict | An effect's time is judged apart from the deadline that its request states. |

Narrowed in c0af976, each with a test that the old clause would pass:

- `may_forget_refusal` needs every 200 ms before the journal's loss to lack a path to the device, and to each controller that then had no fault.
  One replica's fault counts for its first second, and one lane's not at all.
- A final state that becomes `unknown` needs a visible gap of its actuator at that reply.
- `has_lost_only_receipt` also needs the loss before the gateway had 200 ms to ask, from the execution or the last version's expiry. A command that was
  cancelled and closed earlier still passes until that expiry, since the record names no ID for a closure.
- `has_hidden_input` allows one digest for each unexpired version. A divergence with equal outputs still passes while two versions are live, since a vote's event lacks the version.
- `api.gap` excuses a generated ID only within 2 s of a restart that overlaps another replica's fault, and never with one gateway.

`find_witness` and the early sample stay. The first needs an ID in the request to the physics. The second can't be avoided when the frame time jumps back, which a sensor learns a round trip later.

## The last fixes, up to 528f493

The verdicts are model-labelled, and come from reading each change. Only seed 54173 was run.

| Change | Verdict | What would pass |
|---|---|---|
| 0a7e812, 214747a, dfddcfb, c0af976 | Stricter | Each only narrows an excuse. 214747a has no test of its own. |
| c96b331 | Stricter | A surface with its memory must count on from its last output. The test that ordinary frames store nothing now skips the first output, and only that. |
| 28fe1eb | Stricter | It only adds a scenario. |
| 4ec2fc8 | As strict | The goals, bounds and faults are the same. The release still precedes the window, and the fuel cut is now inside it. |
| fb82bd7 | Stricter, but for one case | A delivery now stands in only on one host that lost the airframe's disk. There, a second effect can take the ID of an earlier delivery without an event, as listed above. |
| 78ce96e | Wider | A restarted airframe that confirms an inherited effect which never occurred, or occurred late. The checker takes its frame from the device's memory and its time from the binding, so the host's clock can't contradict it. The promise check still needs the effect at the physics, and uses their time. |
| d12f1db | Wider | A device process that stops in order by mistake and never returns: no missing safe output is reported after its `stopped`, though the frames count as missed. Up to that event the check is stricter, by as much as 2 s. |
| a8cb13a | Wider | A gateway that never merges or closes a refusal on a fork. The simulator follows the product's own parents, and then spares that refusal and every earlier write at each later loss of the journal, with no time limit and even if a controller has a copy. |

Seed 54173 is outside the assumption, as a8cb13a says: the gateway was killed 78 ms after it showed the refusal. The promise check's `may_forget_refusal` has the time limit that the simulator lacks.

| Later change | Verdict, model-labelled | What would pass |
|---|---|---|
| The checker infers no output between a recorded epoch and the next recorded exit from the safe output | Slightly wider | A whole flight between the two that an overflow of the ring hides. The overflow violates `record`. |
| The surface forgets earlier epochs after a loss; the fixture's controllers deny each probe | As strict | |
