# Bug 477: after a new secret and a restore, an open command is never settled (open)

**Found by** a model that tested the operator's tools. A release was open at a stop, and newer than the backup. The secret was changed, and that backup restored.

**How it showed.** If both controllers had logged the release, it stayed `unknown`. If only one had, a fuel cut with a typed ID got 503, which advises a waiver or a generated ID.

**Cause.** The log's entry has a signature of the old secret. One controller's unverified head is never accepted, so its log never counts as read. From two controllers, only the record is taken,
without the version that names the actuator's boot, and no device can deny that.

**Open.** No fix was built, and neither case gives a wrong answer. With one controller, the head can't be told from a lie, since [no replaced secret is trusted](044-old-entries-taken-for-forgeries.md):

- Ignoring it would let a retry execute again, if that log were the only intact memory.
- Accepting it would let one faulty controller invent commands and block their IDs.

With two, the gateway could take the version on which both agree. That changes the proof of `refused`, and was not tried.

Let open commands finish, and take a backup, before a change of the secret. Expected failure: `new_secret_and_restore_leave_unknown`, also with `--one-controller`.
