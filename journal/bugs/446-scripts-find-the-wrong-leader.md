# Bug 446: the scripts took the first replica for the leader

**Found by** a model that tested the core under faults. It is a bug of the reproductions' library, and not of the product.

**Cause.** `RoutedFleet.find_leader` also matched the metric's `# HELP` line. So faults that were aimed at the leader could hit a follower, in the load too.

**Fix.** The pattern starts at the beginning of a line. It has no test of its own.
