# Bug 214: other commands wait 9 to 10 s behind a retried fuel cut

**Found by** a model that tested the later fixes of MAVLink and the console. The fuel actuator is stopped, and Cut is pressed twice. The
next command was delayed in 5 of 5 runs, and expired in 1 of 3. 829db40 has the delay too.

**Cause,** from reading. The fix of [bug 200](bug-200-retried-fuel-cut-dropped.md) holds the tab's queue for a cut's successor.

**Open.** Giving the queue up sooner is what dropped the cut. Both can be kept only if the gateway orders the successor, which was not
tried. Scripts: `retried_cut_expires_next_command`.
