# Bug 1: one ID released cargo twice after the airframe's host lost its disk

**Found by** a model that checked the clients' history, and another that tested flight. The airframe's host could not send for 0.2 s, and returned on an
empty disk. One ID released twice, or was `lost` after its release. This entry has the design for bugs 1 to 5 and 9.

**Cause.** A checkpoint went to the channels' hosts once, unacknowledged, and a start took any replica as proof that its memory was current. The device then
answered "not executed" for a release that the replicas had missed.

## The fix

The first commit only stopped trusting replicas. That gave no wrong answer, and `unknown` for every command in flight. The rest wins those outcomes back.

| Rule | Why |
|---|---|
| An effect or a new setpoint shows only once a write quorum has *received* its checkpoint (a barrier). | A later start finds whatever anyone has seen. |
| An effect's outcome is reported once the own disk and a write quorum have *synced* it. | An acknowledged effect survives a power cut of everything together with one lost disk. |
| A start has proof only from volatile memory: its host's, or a read quorum of replicas that got one boot's checkpoint since their own start. | Every disk may be a restored copy. A later boot that had acted would have replaced one of those checkpoints. |
| A start answers nothing until a write quorum has its first checkpoint. | Otherwise the next start could read a replica that this one missed, and execute what this one had denied. |
| A replica takes writes only from a boot that has read it, and the airframe merges any confirmed effect that it lacks. | A late replica repairs a stale start, and is never overwritten unread. |

## What was tried or rejected

| Option | Result |
|---|---|
| Sync before the effect, as first planned | Rejected. A disk proves nothing at a start, so the sync buys no proof. It would have to fit the 5-frame window, and a slow disk would block a fuel cut. |
| Replicas on the channels' hosts only | Rejected. The airframe needs no link to them for a flight with one lane, so a cut there would stop commands. |
| Any two of all the aircraft's hosts | Rejected. A start would have to read five of six. |
| Two groups: a write needs a quorum of the channels' hosts or of the lanes', a read one of each | Chosen. Whatever can fly has a write quorum, and with a host of its own the airframe has a read quorum too. |
| No barrier for setpoints, since no output should wait | Rejected. A setpoint that has moved the surface behind a one-way cut is then either `lost` after its effect, or `unknown` for good. So is each one in the 2 s after the host's death. |
| Promises as in Paxos, to order the boots | Dropped. Asking for a read quorum of *one* boot needs no order. A generation number only picks the best copy when there is no proof. |
| A barrier without a timeout | Built first, and wrong: see [bug 151](151-barrier-withholds-safe-output.md) and [bug 152](152-paused-replica-stops-outputs.md). |

A closure needs no quorum, so refusals go on with two channels' hosts down. A start from the replicas therefore leaves the marks unproven, as before.

## Tests

`crates/airframe/src/replication/tests` runs the airframe, its replicas and disks, a lane, the actuators and physics under virtual time, from a seed.
`p2_fault_of_one_machine_undoes_no_effect_and_leaves_no_outcome_unknown` fails one machine at a time, and
`p2_no_answer_is_wrong_under_any_faults_and_commands_execute_after_them` anything at once. `GERROW_SEED_COUNT` sets the number of seeds. They found three more defects:

| Seed | Defect | Fix |
|---|---|---|
| 54 | After a stale start, the physics already had a new effect's count from a forgotten boot. It did nothing, and its reply confirmed the effect. | Without proof, no reply counts until the server has applied a request of this boot. |
| 137 | The replicas held an effect that was then taken back. The physics failed it, and it stayed `unknown`. | The failure is proof if the physics has run since before the effect. |
| 1493 | A setpoint that was taken back and denied came back from a disk. | No disk gets a checkpoint whose setpoint still waits. |

Scripts: `release_executes_twice`, `stale_replica_repeats_release`. Their set-ups are unchanged, since the lanes' hosts acknowledge during their cuts.

## Cost

- The physics gets the output of a frame with a new setpoint one round trip later, and an effect starts one round trip later. No other output waits.
- Up to six hosts get each checkpoint in place of three, and sync one for each effect.
- After a power cut of *every* host of an aircraft, a command in flight stays `unknown`. The old answer there was a guess. For a clean stop see
  [bug 157](157-orderly-restart-leaves-unknown.md).
- With one replica see [bug 150](150-two-hosts-wait-for-replica.md).
- The checkpoint's format is version 4, and the device processes' wire format version 3.

Measured from the submission to `executed`, on six hosts and an airframe host on loopback, with external physics: medians of 60 commands, in ms. The builds
alternated on four cores of a machine with a load average above 100, and the new one was a development build. The first run of 829db40 was not kept.

| | 829db40 | Now |
|---|---|---|
| `restart-engine` | 11.9, 9.0 | 16.2, 15.4, 17.7 |
| `set-heading` | 22.9, 22.9 | 24.5, 22.9, 23.6 |

Three runs of `reproductions/load` failed one machine at a time, mostly the airframe's, with cuts, stale and empty disks and 1% loss. In their 120 faults and 10,946
commands none repeated, had a wrong outcome or stayed `unknown`. They did miss frames and refuse commands, as they must while the simulated physics is down. In the first,
before [bug 151](151-barrier-withholds-safe-output.md) was fixed, the status also lacked a setpoint that waited at its barrier.
