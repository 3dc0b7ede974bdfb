# Bug 73: a confirmed command was never sent

**Found by** a model that tested the console. It happened to a press during a cancellation, to a setpoint before a release and a later
setpoint, and to a Retry that stayed `sending`.

**Cause.** Any cancellation ended a retry, also an earlier one. Any later setpoint of the action ended the delivery. A retry that expired in
the queue never made the attempt that ends `sending`.

**Fix.** A retry notes whether a cancellation preceded it. A setpoint is given up only if its correction directly follows it. Every entry of
the queue makes at least one attempt.

**Test.** In `integrations/browser/test_retries.py`, `test_cancellation_withdraws_only_the_confirmations_before_it`,
`test_p3_setpoint_before_a_release_is_not_given_up_for_one_after_it` and `test_retry_that_expires_in_the_queue_does_not_stay_sending`.
Scripts: `press_after_cancel_dropped`, `superseded_setpoint_skipped`, `retry_stuck_sending`.
