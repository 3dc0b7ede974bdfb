# Bug 1312: the freighter's test expected a paused gateway to read two fuel cuts in order

**Found by** reading. It is a bug of the test, `test_cut_of_the_other_valve_is_no_retry_and_a_retry_keeps_its_side`.

**How it showed.** The same steps on the courier, whose `stop-motor` is also protective and has a side, ended with "executed, executed, refused" in 4 of 28 runs on busy cores. The test expected only the two executions.

**Cause.** The cuts wait on two connections. If the gateway reads the right one first, it refuses the left one, and the console sends a successor, as [the rules](../decisions/console-order.md#exact-rules-and-limits) say.

**Fix.** The test permits that one refusal. It still requires exactly one execution for each side. The courier's copy passed 20 of 20 runs, 3 of them with the refusal.

`test_p3_commands_from_an_outage_all_execute_in_order` read the executed commands once, as soon as the aircraft's status had the last setpoint. It now waits for three executions before it checks their order. It was not seen to fail.
