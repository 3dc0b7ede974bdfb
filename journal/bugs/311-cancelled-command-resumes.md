# A cancelled release executed after a restore

**Found by** a model that tested the fixes of the commands. It came with [the resumption for a new boot](105-commands-dropped-by-two-restarts.md).

**How it showed.** A release for a paused actuator was cancelled after a backup. The backup was restored and the onboard host restarted, and the cargo was released (`cancelled_release_resumes_from_backup`).

**Cause.** A proven mark shows that a command has not executed, and not that nobody has cancelled it. Until its device was reached, a cancellation was only in the journal and in the channels' memory. With the same boot of the
actuator behind a cut link, that was so before too.

**Fix.** The cancellation of a signed command adds a record to its chain, which goes to both controllers at once. A gateway that finds a record which its journal lacks resumes nothing.

**What stays.** A cancellation that has reached neither a controller nor the device is lost with the journal that alone held it. The aircraft and the backup are then those of a history without it.
For one in a silent controller's log, see [bug 327](327-cancellation-in-unread-log.md).

**Test.** `p2_cancelled_command_is_not_resumed_from_a_backup`.

**Cost.** One record for each such cancellation.
