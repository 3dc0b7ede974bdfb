# Bug 212: a valid MAVLink command after a denied one gets no reply

**Found by** a model that tested the later fixes of MAVLink and the console. It takes a client that answers `PING` and does not retransmit,
on a round trip of 0.4 s. The fix of bug 126 caused it.

**Cause.** Any command that arrived within a round trip of the previous acknowledgement was taken for the call after a timeout, which has
already received that acknowledgement as its own.

**Fix.** MAVSDK times out only after four transmissions, and by the time of its next call each has either arrived or left a gap in the
sequence numbers. `mavlink/link.rs` counts both, and with fewer than four the command is handled as any other. The same count now decides
whether such a client's next call ends its open one.

**Test.** `call_can_have_timed_out_only_after_four_received_or_missing_frames`. Script: `mavlink_crossing_drops_command`, with `--accepted`
and `--recovered`.

**Cost.** None. On a link that has missed three frames in 5 s the command can still be dropped, and a client there must retransmit anyway.
