# Bug 500: `commands_in_flight` omitted the commands that were open at a start

**Found by** a model that read the gateway's metrics.

**How it showed.** With one queued release, the gauge was 0 after a restart of the gateway.

**Cause.** The driver learned of an open command only from a commit that changed it. Its set was empty after a start, and after a replica had copied the leader's journal.

**Fix.** It loads the set from the journal at both.

**Test.** `command_that_was_open_at_a_restart_is_in_flight`.
