# Bug 11: nine actuator restarts left an unexecuted command unknown

**Found by** a model that tested flight. The ground link was down meanwhile.

**Cause.** A device denies a command only for a boot that it knows, since any other may be from before a loss of its memory. It kept the last eight.

**Fix.** A closure that was sent after the device's start shows that every higher record was signed after it too. The device stores that sequence
number, and above it denies for any boot. A start without proof forgets it.

Before an actuator's first command there is no closure. The device then keeps the boot through which the gateway last asked for the mark, and the
three after it. What remains is that first command, after four restarts that the gateway saw, and then four more that it didn't. A first start looks
like a lost memory to the device, so only a longer list would narrow that.

**Test.** `p2_command_is_denied_after_any_number_of_restarts_of_its_actuator`. Script: `actuator_restarts_leave_unknown`.

**Cost.** Up to 20 bytes for each device in the checkpoint.

**Expected failure.** `p2_first_command_is_denied_after_four_restarts_that_the_gateway_saw_and_four_that_it_missed`.
