# Bug 213: an executed MAVLink release gets no acknowledgement

**Found by** a model that tested the later fixes of MAVLink and the console. A client that answers `PING` repeats a `COMMAND_INT` once, and
the actuator pauses for 2.5 s. The fix of bug 126 caused it.

**Cause.** `would_miss_timeout` took two unmarked frames for MAVSDK's four.

**Fix.** If the next transmission is overdue, and the received and the missing frames are fewer than four, the sender has stopped
retransmitting and is not MAVSDK. It gets its acknowledgement.

**Test.** `acknowledgement_is_withheld_only_if_the_sender_can_have_sent_four_frames`. Script: `mavlink_acknowledgement_withheld`.

**Cost.** A gap shows only with the next frame, so MAVSDK can get a late acknowledgement if all its frames since a transmission were lost. A
client that answers pings, sends exactly four unmarked frames and then waits equals MAVSDK, and still gets none until it sends a fifth.
