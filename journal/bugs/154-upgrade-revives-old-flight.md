# Bug 154: the upgrade cut the fuel with no command

**Found by** a model that tested the airframe's fixes. Under 829db40 a fleet had grown, and some airframes had started anew.

**Cause.** Their abandoned checkpoints lay on hosts that [the replication](001-release-repeats-after-stale-replica.md) made replicas, and a start
merged the effects of any copy.

**Fix.** Copies of different sessions are merged only if one of the sessions is *provisional*: it began on empty disks while a replica was unread. The
flag ends once every replica has been read.

**Test.** `copy_of_an_abandoned_session_changes_nothing`. Script: `upgrade_revives_old_flight`.

**Cost.** None.
