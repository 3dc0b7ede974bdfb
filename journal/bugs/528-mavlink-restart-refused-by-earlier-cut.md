# Bug 528: a restart is refused for an undated fuel cut that preceded it

**Found by** a model that tested the MAVLink fixes. It is a regression from the fix of bug 515, and **open**. Script: `mavlink_restart_refused_by_earlier_cut`.

**Cause.** A paused gateway dates an HTTP cut without `issued_at_ms` when it reads it, and a MAVLink restart when the kernel received it. The restart gets `FAILED`, which is true, and the fuel stays cut.

**Why the fix stays.** Ignoring undated cuts would let a waiting restart undo them, which is worse. We attempted no other fix.

The fix of bug 527 has a like cost: an earlier cut's retransmission rejects a restart that is waiting in a replica (`mavlink_cut_retransmission_rejects_restart`). That frame equals a repeated cut whose first frame was lost.
