# SIGTERM is ignored while the host's own name doesn't resolve

**Found by** a model that tested the operator's tools.

**Cause.** The supervisor installed its signal handlers, and then waited for its name in a loop that never read them.

**Fix.** The lookups run in the resolver's thread from the start, and the supervisor polls the signals while it waits. Polling between lookups would not
have been enough, since one lookup blocks for as long as the name servers are silent.

The same model saw SIGABRT and other signals end the supervisor, against the manual. The seven signals that report an error of the process were left at
their defaults. They are now ignored and logged if another process sent them, and still fatal if the kernel or the supervisor itself raises them.

**Tests.** `sigterm_stops_a_host_whose_own_name_does_not_resolve` and `only_sigint_and_sigterm_stop_a_fleet`.

**Cost.** A stack overflow in the supervisor ends it with SIGSEGV, without Rust's message.
