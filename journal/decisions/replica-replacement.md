# Replacing a gateway's replica in flight

**Problem.** A gateway's machine could be replaced only under its own name. Any other name stopped every aircraft, for 58 frames in the best measured case.

## Options

They were weighed by reading, and only the last was built.

| Option | Result |
|---|---|
| Raft's learners and joint consensus, with the members in the log | Raft's membership is as trustworthy as the disks. Here any replica may boot with a stale or empty one, and all three may be restored from one backup, which would bring back removed members. The recovery rules in `replication/recovery.rs` are also proven for exactly three voters. |
| Restart the two remaining replicas with the new list | With the old machine dead, each restart has one peer, and so starts a new epoch and a new journal ID. |
| Keep the three Raft IDs, and move one to another machine | Chosen. To Raft it is a restart with an empty disk, which the recovery rules cover: the replica copies the journal and supports no candidate until it has caught up. |

The cost: the group has no spare from the fence until the copy ends, also when the old machine is healthy. A learner would copy first.

## Why the old and the new machine never count in two majorities

The list of machines is part of each aircraft's signed configuration, so the supervisors keep it outside the journal and pass it on.
A peer has one link for each Raft ID, and closes its connections when that link's key changes. The new machine stays out of Raft until it hears *both* peers, so by then neither hears the old one.

Without that rule, the old machine and one peer could commit while the new machine and the other peer started a new epoch. The usual rule for an empty replica proceeds with one peer after 1 s.
A machine with an old journal would bypass the rule, so a former member never gets a replica of that gateway again.

Each aircraft's step also gives the gateway new keys. Two replaced machines that boot from old disks may elect each other, and then reach no aircraft.

**A wrong first version** switched the link and kept the peer's last status. For up to 1 s the new name then had the old machine's health, and `apply` reported success for a replica that was cut off. The replica's own task now forgets the peer, switches the link, and drops each message of the old key, in that order.

## Not done

The rule has system tests, and no model check. A removed machine holds the key that signs configurations until `keygen --rotate-authority`.
