# Bug 571: commands stayed `unknown` after two power cuts, although every replica had kept running

**Found by** a model that tested the core under faults.

**How it showed.** The airframe's host lost power twice, the second time when only the channels' hosts had the new boot's checkpoint. The next start had no proof, so a setpoint in flight never got an outcome.

**Cause.** Proof needed a read quorum with the checkpoints of one boot, because nothing ordered the boots in time ([bug 1](001-release-repeats-after-stale-replica.md)).

**Fix.** A replica remembers which boot has read a checkpoint of which other, and its reply has the last 16 such pairs. A copy is proven if a read quorum of live replicas holds only its boot or earlier ones.
The invariant is unchanged: a later boot that had acted would have replaced the checkpoint of one of those replicas. Each barrier of the proven boot is on one of them too.

A delayed read can't reverse a pair. A boot's write echoes a reply to that boot, and a replica accepts no datagram with an older echo afterwards.

| Rejected | Why |
|---|---|
| The highest version of a live read quorum | A boot that reached one replica can have a higher generation than a later boot that never read it, and has acted. That would deny an executed command. |
| The same, if that boot has a majority of one group | It is safe and needs no new message. It proves nothing if the airframe shares a channel's host, or if a group has three boots. |

**Tests.** `p2_start_has_proof_whichever_replicas…`, `p2_start_on_an_onboard_host_has_proof…` and `p2_start_has_proof_if_one_group…` fail without the fix. `p2_replicas_of_two_boots_prove_the_later_reader…` and the seeded
`p2_no_answer_is_wrong_if_each_boot_reads_and_writes_other_replicas` check that it proves no stale copy. Script: `replicas_of_two_boots_leave_setpoint_unknown`.

**Cost.** Up to 321 bytes in the reply to a read. The device processes' wire format is version 4.
