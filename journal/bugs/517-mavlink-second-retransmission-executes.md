# Bug 517: a setpoint's second retransmission executed after its first was rejected

**Found by** a model that tested the clients. It is a case that the fix of bug 288 missed.

**Cause.** The search for the sender's equal setpoint applied only to a call's first logged frame.

**Fix.** A call records, in an optional field, that it began with a retransmission, and each of its frames makes the same search.

**Test.** `second_retransmission_of_a_setpoint_from_before_the_call_log_is_rejected_too`. Script: `mavlink_second_retransmission_executes`, also with `--no-upgrade`.
