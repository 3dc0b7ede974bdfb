# A command that was shown as `not sent` executes after a restore

**Found by.** An independent test of b92710e.

**Effect.** A release is cancelled while its aircraft is unreachable, and shows `unknown` with `not sent`. After a restore of an earlier backup, its retry executes.

**Cause.** `not sent` promises that the ID never executes (API-2). The gateway also used it when only its journal had the rejection.

**Fix.** That case has the reason `refusal pending`. `not sent` now needs the device's raised mark. No design can keep the retry from executing, since nothing that survives knows the ID.

**Cost.** A client that matches `not sent` learns of a refusal only once the aircraft is reachable.

**Test.** `refusal_is_reported_as_not_sent_only_once_its_device_has_stored_it`. The independent check accepts either reason for `P5.refusal`.

The state with that reason is `unknown`. `test_cancelled_command_that_the_aircraft_never_saw_stays_cancelled_after_a_restore` is the expected failure.
