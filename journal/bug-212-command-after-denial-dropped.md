# Bug 212: a valid MAVLink command after a denied one gets no reply

**Found by** a model that tested the later fixes of MAVLink and the console. It takes a client that answers `PING` and does not retransmit,
on a round trip of 0.4 s; 2 of 2 runs. 829db40 passes, so the fix of bug 126 caused it.

**Cause,** from reading. `mavlink/port.rs` drops a command that may have crossed the previous acknowledgement.

**Open.** No fix was tried. The fix stays, since the old bug gave a call the wrong result, and this one gives none. Scripts:
`mavlink_crossing_drops_command`.
