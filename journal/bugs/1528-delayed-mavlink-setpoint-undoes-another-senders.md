# A delayed signed MAVLink setpoint undoes another sender's later one (open)

**Found by.** A tester.

**Trigger.** A signed setpoint is delayed by 3 s on its link. Meanwhile another MAVLink sender, or `gerrow uplink`, sets another value.

**Effect.** The earlier value executes last, and both are `executed`. For the same reason a signed cargo release executed 15 s after it was sent, although its time to live is 10 s; frames are accepted for 60 s. Without the trigger: the frame is dropped if the later setpoint is of the same sender.

**Cause.** `interpret_frame` in `crates/mavlink/src/leader/mod.rs` dates the command by its arrival. The signature's timestamp is compared only with those of the same sender.

**Test.** `system-tests/mavlink/test_delayed_setpoints.py`.
