# Bug 288: a MAVLink retransmission across an upgrade undid a later setpoint

**Found by** a model that tested the operator's procedures. The first frame reached 829db40, and its retransmission the upgraded gateway.

**Cause.** That release has no call log. The search for the sender's equal setpoint considered only commands that were fetched from the aircraft.

**Fix.** A marked retransmission whose call is not in the log is rejected if any command of the last 60 s has its sender and its value.

**Test.** `retransmission_of_a_setpoint_from_before_the_call_log_undoes_no_later_one`. Script: `mavlink_retransmission_after_upgrade`. The
log of f09077b is read as it is: `log_of_the_previous_release_is_read`.

**Cost.** A new setpoint whose first frame is lost is rejected too, if its sender has just set that value by another `MAV_CMD`.
