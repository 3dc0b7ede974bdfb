# Bug 383: mavlink duplicated first frame executes

**Found by** a model that tested MAVLink. Script: `mavlink_duplicated_first_frame_executes`.

**How it shows.** The delayed first frame of a rejected MAVLink setpoint arrives twice. It executes, and undoes another client's later one.

**Cause,** by reading. The second copy is taken for a next run's retry.

**Fix.** That guess is gone. A rejection binds every frame at or behind its sequence number for 5 s, however often it arrives. See [the rules](../decisions/mavlink-repeat-rules.md).

**Test.** `duplicate_of_a_rejected_first_frame_is_no_new_call`.
