# Bug 308: the delayed first frame of a rejected MAVLink setpoint undid a later one

**Found by** a model that tested the fix of [bug 210](bug-210-copy-on-slower-link.md). The link delivered the retransmission, which was rejected, then the
next setpoint, and then the first frame.

**Cause.** The frame was later than one of its sender's calls, which counted as proof that it was new, although the latest had overtaken it.

**Fix.** A frame that the sender's latest call has overtaken passes none. One that is behind a marked retransmission of equal content joins that call.

**Test.** `delayed_first_frame_of_a_rejected_retransmission_is_no_new_call`. Script: `mavlink_rejected_setpoint_undoes_later`.

**Cost.** A program on a fixed port that restarts within 0.4 s of each rejected retransmission looks the same, and is rejected until it pauses
or retries within one run. The simulation's check of retries has that exception.
