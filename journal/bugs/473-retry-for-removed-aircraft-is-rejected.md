# Bug 473: the retry of a removed aircraft's executed release was reported as not accepted

**Found by** a model that tested the fix of [bug 478](478-removed-aircraft-keeps-open-command.md). `gerrow uplink --id` exited with 2. Commit 70308360 has it too.

**Cause.** The aircraft's number was validated before the ID was looked up, like the time in [bug 475](475-retry-on-earlier-clock-gets-400.md).

**Fix.** An equal stored command is returned.

**Test.** `open_command_of_a_removed_aircraft_is_unknown_and_is_not_resumed`. Script: `retry_for_removed_aircraft_exits_with_2`.
