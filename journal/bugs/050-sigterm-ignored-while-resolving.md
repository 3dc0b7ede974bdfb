# SIGTERM is ignored while the host's own name doesn't resolve

**Found by** a model that tested the operator's tools.

**Cause.** The supervisor installed its signal handlers, and then waited for its name in a loop that never read them.

**Fix.** The lookups run in the resolver's thread from the start, and the supervisor polls the signals while it waits. Polling between lookups would not
have been enough, since one lookup blocks for as long as the name servers are silent.

**Test.** `sigterm_stops_a_host_whose_own_name_does_not_resolve`.

**Cost.** None.
