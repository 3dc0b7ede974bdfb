# A release that was "not sent and being cancelled" executed

**Found by** a model that tested the gateway, and by one that tested the product's use of the kernel and its libraries.

**How it showed.** A submission's commit failed on a full disk or in an fsync, and got a 503 with those words. The gateway was restarted, and the release executed
(`failed_commit_executes_after_restart`, `failed_fsync_executes_after_restart`).

**Cause.** The cancellation was only in memory. The entry with the signed command could be on the disk: only its application had failed, or SQLite recovered a commit whose fsync had.

**Fix.** The reply says that the result is unknown, as after a timeout. The gateway still cancels the command if the disk recovers first. Three more cases had the same mistake:

- A cancellation whose commit failed was told that it "is sent when the journal recovers".
- A retry of the failed submission was told that "the request was not accepted", although its ID could execute.
- A retry that only waited for another write of an accepted command cancelled that command.

**Rejected.** A start could refuse each command of an entry that it finds unapplied. That does not make the old reply true: the disk can recover, apply the submission, and fail again
before the cancellation. No reply can promise an outcome while nothing can be written.

**Test.** `submission_whose_commit_failed_is_reported_as_unknown_in_every_attempt`.

**Cost.** The client must ask for the ID, or cancel it, once the journal works again.
