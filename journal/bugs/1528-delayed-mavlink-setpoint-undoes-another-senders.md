# A delayed signed MAVLink setpoint undoes another sender's later one (open)

**Found by.** A tester.

**Trigger.** A signed setpoint is delayed by 3 s on its link. Meanwhile another MAVLink sender, or `gerrow uplink`, sets another value.

**Effect.** The earlier value executes last, and both are `executed`. For the same reason a signed cargo release executed 15 s after it was sent, although its time to live is 10 s; frames are accepted for 60 s. Without the trigger: the frame is dropped if the later setpoint is of the same sender.

**Cause.** `interpret_frame` in `crates/mavlink/src/leader/mod.rs` dates the command by its arrival. The signature's timestamp is compared only with those of the same sender.

**Why it is open.** A frame's only evidence of its age is its signature's timestamp, which the client's clock sets. A frame that was delayed by 3 s is, byte for byte, a prompt one from a client whose clock is 3 s behind.
Dating by that timestamp would refuse the setpoints of such a client after any other's, and from 10 s on would expire its fuel cuts. MAVLink permits 60 s. No code was tried. The manual now states the limit.

**Test.** `system-tests/mavlink/test_delayed_setpoints.py`.
