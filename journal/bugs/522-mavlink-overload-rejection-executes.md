# Bug 522: a setpoint that was rejected for overload executed

**Found by** a model that tested the clients. After a pause of the gateway, the backlog's limit rejected the first frame, and admitted its retransmission.

**Cause.** Admission was decided for each frame, and the call log did not know of the rejection.

**Fix.** The commit that claims a first frame's `TEMPORARILY_REJECTED` decides for the call. If another of its frames is logged, the claim is refused, and that frame gives the result. Otherwise the call's later frames are rejected
at every replica. That covers a full queue too, and the non-repeatable actions.

**Test.** `rejection_of_a_first_frame_binds_later_frames_or_yields_to_a_logged_one`. Script: `mavlink_overload_rejection_executes`, also with `--mavsdk`.

**Cost.** If the retransmission meets the overload too, the client gets a timeout. A retry needs `confirmation` 0, as the manual says.
