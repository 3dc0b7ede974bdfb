# Bug 11: nine actuator restarts left an unexecuted command unknown

**Found by** a model that tested flight. The ground link was down meanwhile.

**Cause.** A device denies a command only for a boot that it knows, since any other may be from before a loss of its memory. It kept the last eight.

**Fix.** A closure that was sent after the device's start shows that every higher record was signed after it too. The device stores that sequence
number, and above it denies for any boot. A start without proof forgets it.

Before the first such closure, the device keeps the boot through which the gateway last asked for the mark, and the three after it. The closure
comes about 2 s after the device's start, but not while a controller's log is unread.

**Second fix.** The gateway asked for the mark only at its start and with a closure. So while closures were withheld, four restarts that it saw and four more
that it missed still left a command `unknown`. It now asks through each new boot that it hears, so the boot that a command names is the one that the device keeps.

**What has no fix.** The device has had no closure, every request for the mark through four boots in a row is lost although their heartbeats arrive, and four more
restarts follow during an outage. The device then has no trace of the boot that the command names. That is also its state if the boot executed the command and the device
was replaced afterwards, so it can't deny it. A longer list only needs more restarts.

**Test.** `p2_command_is_denied_after_any_number_of_restarts_of_its_actuator`. `p2_first_command_executes_after_four_restarts_that_the_gateway_saw_and_many_that_it_missed`. Script: `actuator_restarts_leave_unknown`.

**Cost.** Up to 20 bytes for each device in the checkpoint, and one request for each restart of an actuator.

**Expected failure.** `p2_first_command_is_denied_after_four_restarts_that_the_gateway_saw_and_four_that_it_missed`.
