# Bug 308: the delayed first frame of a rejected MAVLink setpoint undid a later one

**Found by** a model that tested the fix of [bug 210](210-copy-on-slower-link.md). The link delivered the retransmission, which was rejected, then the
next setpoint, and then the first frame.

**Cause.** The frame was later than one of its sender's calls, which counted as proof that it was new, although the latest had overtaken it.

**Fix.** A frame that the sender's latest call has overtaken passes none. One that is behind a marked retransmission of equal content joins that call,
unless its link has already delivered that first frame and the sender has made no later call: then it is a next run's retry.

**Test.** `delayed_first_frame_of_a_rejected_retransmission_is_no_new_call`. Script: `mavlink_rejected_setpoint_undoes_later`.

**Failed attempt.** Without that condition, a program on a fixed port that restarted after each rejection was rejected for good. The simulation
showed it ("a retry never succeeds").

**Cost.** A next run whose first frame has a lower number than a rejected retransmission can be rejected for 5 s.
