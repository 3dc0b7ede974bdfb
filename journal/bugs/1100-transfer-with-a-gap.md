# Bug 1100: after a transfer with a gap, a generated ID released cargo twice

**Found by** an independent test.

**How it showed.** A client took `id_prefix` from gateway 1, which forwarded its release to gateway 0. Gateway 0 lost its journal, and the aircraft was transferred to gateway 1 before the fetch. The retry was accepted as new, and executed again in 3 of 3 runs with paused controllers.

**Cause.** A gateway takes its own prefix as proof that an absent ID is new, and ignores the gap. That holds only for the commands that it accepted itself, and the source handed over a journal that lacked some.

**Fix.** The source starts an attempt only while it serves the aircraft, has no gap for it, and has stored what it fetched. The handover must be in the term of that check.

| Rejected | Why |
|---|---|
| The target distrusts its prefix for an arrived aircraft | A gap would then block every ID, a generated fuel cut too. |
| The target draws a new journal ID | Each arrival would void the MAVLink tickets and console commands of all its aircraft. |

**Test.** `test_bug_1100_id_with_the_target_prefix_executes_once_after_a_lost_journal`.

**Cost.** A transfer waits while the source has a gap, as after its restart beside a dead actuator, or until a waiver.
