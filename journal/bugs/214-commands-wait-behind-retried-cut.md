# Bug 214: other commands wait 9 to 10 s behind a retried fuel cut

**Found by** a model that tested the later fixes of MAVLink and the console. The fuel actuator is stopped, and Cut is pressed twice. The
next command was delayed in 5 of 5 runs, and expired in 1 of 3. 829db40 has the delay too.

**Cause,** from reading. The fix of [bug 200](200-retried-fuel-cut-dropped.md) holds the tab's queue for a cut's successor.

**Fix.** A retry gives way to any later command once the status has shown its actuator as silent, beside a controller that is heard, in five polls. The gateway would give up
a successor for that command too (API-7), so nothing is lost. During an outage of the link no controller is heard, and the retry holds the queue as before.

**Rejected.** Giving way after a fixed time is what dropped the cut in bug 200. Sending the successor after the later command breaks the operator's order.

**Test.** `test_retried_fuel_cut_holds_no_command_while_its_actuator_is_down`. Scripts: `retried_cut_expires_next_command`, 3 of 3 runs and the control; the release executed after 2.7 s in the run that was read.

**Cost.** Four more requests a second while a retry is open.
