# Bug 1037: a supervisor that inherited a blocked SIGCHLD restarted nothing

**Found by** an independent test.

**How it showed.** Under `env --block-signal=CHLD`, a killed actuator stayed down.

**Cause.** Only the signal starts the reaping, and the mask survives `execve`. A blocked SIGTERM or timer signal would have been lost likewise.

**Fix.** Every subcommand clears its signal mask first. It costs nothing.

**Test.** `test_bug_1037_process_restarts_although_sigchld_was_blocked`. Its first version blocked the signal in the test's thread and passed without the fix, since the mask didn't reach the supervisor.
