# Bug 526: a signed fuel cut needed a third attempt

**Found by** a model that tested the MAVLink fixes. It was a regression from the fix of bug 521. The client had a counter for each of two replicas, and another client re-armed between its cuts.

**Cause.** The second cut was ignored as a copy, so no rejection let its retry through.

**Fix.** That fix no longer applies to a fuel cut, whose separately signed copies are acknowledged again.

**Test.** `fuel_cut_with_its_own_signature_is_answered_at_another_replica`. Script: `mavlink_signed_retry_unacknowledged`.
