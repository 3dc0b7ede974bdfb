# Bug 150: with two hosts and one down, an effect was not reported until it returned

**Found by** a model that tested the airframe's fixes. The release and the fuel cut took effect on time, and were `unknown` meanwhile. 829db40 reported
them at once. It is a regression of the fix for [bug 2](bug-002-acknowledged-effect-undone.md), and is **fixed if the fleet has a third machine**.

**Cause.** In [the replication](bug-001-release-repeats-after-stale-replica.md) an outcome is reported only once a second disk has it, and an aircraft on two hosts
had only one replica.

**Fix.** We first thought that no fix exists, and overlooked that an outcome goes to a gateway, which has a disk. Each of the gateway's machines that is not an onboard host now keeps a *ground replica*
of such an aircraft. The invariant is unchanged: a reported effect is on two disks, and a start without proof reads every replica that replies.

| Rule | Why |
|---|---|
| An outcome waits for the onboard replica or for a majority of the ground replicas. | No outcome reaches a client unless a gateway's machine is reachable. |
| Ground replicas are in no barrier and no proof. | No output or effect may depend on the ground link. |
| A start without proof waits up to 4 s for them. | The connection and the read take a ground round trip each, of up to 1.4 s. On an empty disk it waits [without a limit](bug-262-late-ground-replica.md). |

Restoring the effects from the gateway's journal would have needed a new operation in every user's driver.

**What has no fix.** A fleet of exactly two machines has no third disk. Take two runs in which the second machine stops answering. In one it is dead for good. In the other only the link is cut, and the first
machine then loses its disk. The airframe sees the same in both until that loss. Reporting `executed` is right in the first, and in the second lets the restart reopen an acknowledged fuel cut, which is bug 2 and worse.
So there the effect waits for nothing, and its outcome and that actuator's next command wait for the other machine. They became `executed` within 5 s of its start, on a kept disk and on an empty one.
`p2_effect_is_reported_on_two_machines_with_one_down` is the expected failure.

**Tests.** `effect_is_reported_with_one_of_two_onboard_hosts_down` on real processes; `p2_effect_is_reported_with_either_replica_of_two_hosts_down…`, `p2_effect_is_not_reported_from_the_airframe_s_disk_alone` and
`p2_no_answer_is_wrong_under_any_faults_with_a_ground_replica` under virtual time. Script: `two_hosts_never_confirm_effect`.

**Cost.** Only with two onboard hosts and no airframe host: a device process on each gateway's machine, and on the ground link one checkpoint a second for each aircraft, and up to three for each command.
One onboard replica still proves nothing at a start, so a command in flight stays `unknown` when the airframe's host loses its memory.
