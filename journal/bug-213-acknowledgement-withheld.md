# Bug 213: an executed MAVLink release gets no acknowledgement

**Found by** a model that tested the later fixes of MAVLink and the console. A client that answers `PING` repeats a `COMMAND_INT` once, and
the actuator pauses for 2.5 s; 2 of 2 runs. 829db40 passes, so the fix of bug 126 caused it.

**Cause,** from reading. `would_miss_timeout` in `mavlink/calls.rs` takes two unmarked frames for MAVSDK's four.

**Open.** No fix was tried. Scripts: `mavlink_acknowledgement_withheld`.
