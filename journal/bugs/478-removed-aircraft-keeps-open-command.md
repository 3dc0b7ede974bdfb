# Bug 478: a removed aircraft's open command stayed `sent`

**Found by** a model that tested the operator's tools, as a lead. A release was open when `aircraft` was reduced, and was still `sent` long after its time to live.

**Cause.** Only an aircraft's state machine changes its commands, and a leader dropped the open rows of those that it has none for.

**Fix.** A new leader rejects them and shows them as `unknown`. If the aircraft returns, they are closed like any inherited command, and are not resumed.

**Test.** `open_command_of_a_removed_aircraft_is_unknown_and_is_not_resumed`. Script: `removed_aircraft_keeps_open_command`.

**Cost.** Such a command no longer executes if its aircraft returns within its time to live. Its cancellation still gets the error that there is no such aircraft.
