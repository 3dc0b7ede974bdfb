# Both controllers could miss a record whose outcome was shown

**Found by** the project's own campaigns and simulator, and listed by a model that read the journal.

**How it showed.** In a burst of refusals, or on a lossy link, both controllers missed a record. After the journal's loss its ID gave 404, and after a waiver its retry executed.

**Cause.** Nothing was acknowledged. Replicas waited for no copy, and a single gateway compared the sequence number of each controller's head, which a later record raises
whether or not the earlier one has arrived. The outcome of a signed command was sent only after it had been shown.

**Fix.** A controller confirms each rejection that it gets, by its mark. The gateway sends the record until the running controllers have, and only then shows the final
state. A signed command's copy has its outcome, and is sent once its device has closed it. Resends share the inquiries' pace of 200 a second, so a burst drains without
muting the gateway. An executed command needs nothing new: the controller that delivered it has logged it. A record whose child is missing is still found, as a head.

So a record that both controllers lack has had no final state. Its loss can still leave a gap that needs a waiver, and that waiver gives up an ID which never executed.

**What stays.** The controllers keep 12,288 setpoints, so older ones rely on the journal and its backups.

**Test.** `rejection_is_final_only_once_a_controller_has_confirmed_its_own_record`.

**Cost.** One more ground round trip before a signed command is `lost` or `refused`. The heartbeats that were requested for the comparison are gone.
