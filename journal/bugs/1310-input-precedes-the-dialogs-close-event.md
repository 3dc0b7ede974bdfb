# Bug 1310: browser tests went on before the console had handled a confirmation

**Found by** reading the tests against the console. It is a bug of the tests.

**How it showed.** With the dialog's `close` event delayed by 45 ms, `test_later_setpoint_does_not_drop_the_successor_of_a_retried_fuel_cut` timed out in its one run.
Without any delay, the event came 5 to 18 ms after the click, and in 1 of 25 confirmations the test's next call came first.

**Cause.** The console acts on a confirmation at that event: it sends the command, moves the focus to the outcomes and empties the form. A test's next input, or its next change of the scripted gateway, could come before that.

**Fix.** `expect_dialog_close` waits for the event. Every confirmation of a non-repeatable command uses it, and so do the freighter's tests.
