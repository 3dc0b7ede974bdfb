# Bug 1280: the retry of an executed command exits with 2

**Found by** an independent test of the fix of bug 909. After the aircraft's retirement or renaming, `gerrow uplink N2A release-cargo --id drop` said "nothing was sent", although an earlier run had executed.

**Cause.** A 404 for the tail number counted as proof that no run was accepted. The second fix of bug 909 changed only a group's path.

**Fix.** With `--id`, every failure before the first submission exits with 3.

**Cost.** A mistyped tail number with `--id` also gives 3, with the same message. A retry by number gets the outcome.

**Test.** `test_api_and_tools_take_a_tail_number`.
