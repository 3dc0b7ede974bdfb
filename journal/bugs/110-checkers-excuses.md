# The checkers excuse wrong behaviour

**Found by** models that reviewed the changes to the tests and checkers. **Fixed**, as far as the evidence allows.

## Fixed

**Two tests passed when they could not run**, for lack of user namespaces. They now fail in that case. They are ignored by default, so that
`cargo test --workspace` needs no privilege and does not count them as passed; `--ignored` runs them.

**`gerrow check` took any inherited effect on the device's word.** Only a kill destroys an effect's event, so the claim now counts only if the airframe
started, or has a gap, after the command's binding. `p3_restarted_device_reports_the_effect_whose_event_a_kill_destroyed` gained that restart in its set-up, and the case without it.

Each of these has a test in which a corrupted flight must fail. None made the product fail, in the [campaigns](../decisions/promise-check.md#after-the-bug-fixes) or in seeds 0 to 999.

| Checker | Excuse | Now |
|---|---|---|
| promise check | Three replicas might forget a refusal (`may_forget_refusal`). | Removed. |
| promise check | An effect without an event took the ID of any delivery, so a second effect could pass. | The request's `effect_deadline_s` names the window, and so the binding. It must fit the deliveries of exactly one command. |
| promise check | A final state might become `unknown` or 404 behind any visible gap. | Each controller must also have lost its disk, or have had a fault when the outcome was stored or read. |
| promise check | A reset's votes might have any number of digests. | One for each epoch since the last output among its ancestors. |
| promise check | Any `unknown` of an unsigned command counted as a refusal with one channel. | Its reason must say `not sent`. |
| simulator | Any gap was waived on a lossy link. | Not if the record's command had a final state. |
| `gerrow check` | No safe output was due after the surface's `stopped`. | It is due if that host records for another 15 s. |
| `gerrow check` | A setpoint whose move a kill had destroyed was never late. | It counts from the first frame that a majority of the devices accepted. |
| `gerrow check` | In a service, any later restart of the gateway excused a missing outcome. | Only one before the gateway accepted another command 240 s later. |

The expected failure for the second effect was wrong: its flight was the correct one of `test_p2_effect_whose_event_a_kill_destroyed_needs_another_witness`, with the opposite assertion.
`test_p2_repeated_effect_does_not_pass_under_the_id_of_a_later_delivery` replaces it, and has both flights.

**The safe output could begin after 160 ms, where 120 are due.** The limit is 145 ms: the timer's 125 ms and one tick. A first try of that failed a fleet of `restarts` with 148 ms, in a stall of 14 ms that the device
process recorded only at its next tick. We took that to need a new format. But a stall is one interval that ends at its event, so the checker subtracts the part before the safe output. The last outage of a record
keeps 160 ms, since a kill can destroy that event. The tests are `p5_safe_output_after_146_ms_without_a_stall_is_late` and `p5_stall_that_is_recorded_after_the_safe_output_excuses_only_its_earlier_part`.

## What can't go

In each case a correct flight leaves the same evidence, or the answer is the only true one.

| Excuse | Argument |
|---|---|
| `gerrow check`: an inherited effect after a real restart | A device killed just after the effect leaves the record of one killed just before it which lies. The campaigns judge it by the physics. |
| An acknowledgement just before a gap of the surface | The move may be in the gap. The verdict is `partly checked`. |
| No output is inferred between an epoch and the next exit | Only an overflow or damage can hide a flight there, and both violate `record`. |
| A lane without a record repeats frames; order under a clock fault | These are the product's limits 107 and 108, and go with them. |
| An expiry behind over 20 commands a second | That is the stated capacity, and only executed commands count as backlog. |
| No timing clause fails under `gerrow up` | Nothing records a pause or a cut there. They are counted as overruns. |
| A user's surface | It records nothing. The conformance test times its safe output. |
| Promise check: `has_lost_only_receipt` | The only memory of the outcome is gone before anyone could read it, so `unknown` is the true answer. |
| An outcome behind a gap, with the journal and both logs lost | Likewise. |
| A generated ID rejected within 2 s of a restart of two replicas | The request may be older than their journals, and the rejection stores nothing. |
| An unused early sample in a cold start; a lane's safe state that is a frame old | The news of a jump or of an output takes a hop. |
| *Timing* clauses without `--strict-timing` | A stolen core causes them, and no process on the machine need see it. `simulated` is always strict. |

## The last two

- **Votes that differ while two versions of a setpoint are live.** From version 5 of the record, a vote's event has a hash of its epoch and the setpoint's version. Votes that agree in it must have one digest.
  `test_p1_divergent_digest_is_reported_beside_a_version_that_no_channel_received` was an expected failure, and now passes.
- **A stall that the device process caused itself** was silently subtracted from a late safe output. CPU time in the event would not separate the two causes:
  a blocking call uses none, and a kernel without steal accounting charges a stolen core to the thread. Nor does the runner's probe, since another process can preempt the devices alone.
  So a violation could be false, and `gerrow check` counts every such output in `overruns.safe_state`. The promise check's `P5.safe_output` subtracts nothing.
