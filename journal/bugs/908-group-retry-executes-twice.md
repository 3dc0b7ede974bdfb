# A group command's retry executes twice, or is called not accepted (908, 909)

An independent test found both.

**908.** `gerrow uplink 0,1 release-cargo` ended with "Retry only with --id X". The operator retried only the unknown aircraft with that ID, and its cargo was released twice: a group used the IDs `X-N`, and a single aircraft `X`.

Looking up the other form first would delay a fuel cut, and would suppress a distinct command that a user of b92710e had named `X-1`.
So a group's ID now contains `{aircraft}`, which every form of the command replaces. A group's `--id` without it is refused.

**909.** With `--id`, a group exited with 2 (not accepted) if the gateway was unreachable, although an earlier run had executed. Only the single form knew that rule.
Every failure before the first submission now passes through one function, which exits with 3. The first fix kept 2 for an absent aircraft, and a second independent test showed that to be wrong after a retirement.

**Cost.** None in time. Two tests that spelled out a group's ID now use the placeholder.

**Test.** `uplink_to_several_aircraft_has_an_outcome_for_each_and_its_retry_executes_nothing_again`. The independent scripts failed 4 of 4 and 8 of 8 times before.
