# Going to three lanes from key files of version 1 resets the airframe

**Found by** a model that tested the operator's procedures.

**How it showed.** After the documented steps to three lanes, with no new onboard host, the hold was full and a cut valve open.

**Cause.** Three lanes move the airframe to another host. With key files of version 1 its checkpoint has no replicas. The rule for
[changed layouts](039-changed-layout-starts-blank.md) counted the hosts that should have had a copy, and so let this change pass.

**Fix.** Each host notes whether its last start had the keys for replicas. Unless it had, a host whose airframe moves refuses to start, and the
airframe's new host, which lacks the checkpoint, waits for it. The operator flies once with new key files and one lane, as the changelog already
advised, or runs `gerrow move-data`.

**Test.** `airframe_whose_checkpoint_may_have_no_replica_does_not_move_by_itself`.

**Cost.** Earlier releases left no such note, so going to three lanes in the same step as the upgrade is refused even if replicas exist.
