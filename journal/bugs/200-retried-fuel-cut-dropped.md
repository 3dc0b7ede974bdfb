# Bug 200: any later command dropped a retried fuel cut

**Found by** a model that tested the console's fixes. With the link down: cut, cut again, a heading. The heading executed and no cut did.
829db40 executed both.

**Cause.** The first fix of [bug 74](074-retry-holds-fuel-cut.md) gave the queue up at the first reply, and sent a successor only while
no later command had been sent.

**Fix.** A retry holds the queue until its command is final or its confirmation expires. It gives way at once to a fuel cut, and, unless it
is a fuel cut itself, to a command that has waited 7 s.

**Test.** In `integrations/browser/test_retries.py`, `test_p3_later_setpoint_waits_for_the_successor_of_a_retried_fuel_cut`. Scripts:
`retried_fuel_cut_dropped`.

**Cost.** A command behind a retried fuel cut can expire in the tab, as in 829db40.

The first version of this fix sent the retry only until its first reply, so without the polls it never saw the refusal.
`test_p2_one_confirmation_replaces_an_expired_command_unless_it_executed` caught that, and the retry is now repeated until it is final.
