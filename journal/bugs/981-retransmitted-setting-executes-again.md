# A retransmitted `MISSION_CLEAR_ALL` or `PARAM_SET` executed again

An independent test dropped the reply to each, set another value over HTTP, and retransmitted 1 s later. The retransmission undid that value.

**Cause.** The leader joined only an open command with the same value. It lacked the setpoints' rule for a finished one.

**Fix.** A frame with the value of its sender's command of the last 5 s gets that command's result, or is denied if another value has followed. For a parameter only its own field counts, since the sender's later commands carry it along. A signed frame that follows its sender's own change is new.

**Cost.** A deliberate return to the earlier value is denied for 5 s, unless it is signed and follows the sender's own change.

**Tests.** `test_retransmitted_clear_does_not_undo_a_later_route`, `test_retransmitted_parameter_does_not_undo_a_later_value`.
