# Seven signals end the supervisor

**Found by** two models that tested the operator's tools and procedures.

**How it showed.** SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV and SIGSYS from `kill` ended a host, although only SIGINT and SIGTERM should.

**Cause.** They were left at their defaults, since they normally report an error of the process itself.

**Fix.** A handler looks at the sender. If it is another process, the signal is logged and ignored. From the kernel or the supervisor itself it is still fatal.

**Test.** `only_sigint_and_sigterm_stop_a_fleet`.

**Cost.** A stack overflow in the supervisor ends it with SIGSEGV, without Rust's message.
