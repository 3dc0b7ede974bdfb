# Bug 280: a console setpoint without a slot made the tab's fuel cut expire

**Found by** a model that tested the console. With 64 setpoints of another client open, a heading and then a fuel cut were confirmed. The cut left the tab after 12 s, and was refused. 829db40 has it too.

**Cause.** The gateway holds a submission for 5 s before its 429, and the page gives a request up after 3 s. So the setpoint never got a definite reply, and its last attempt outlasted its expiry by 3 s.

**Fix.** The console sends `Prefer: wait=0`, for which a full queue gives 429 at once. And a command holds the tab's queue only until its expiry, whatever its last attempt does.

**Rejected.** A longer timeout still holds the cut for 5 s. Letting the cut overtake would let the held setpoint execute after it, against the operator's order.

**Tests.** `test_setpoint_without_a_free_slot_does_not_hold_a_fuel_cut` and `test_request_without_a_reply_holds_no_command_after_its_expiry`. Script: `held_setpoint_expires_fuel_cut`.

**Cost.** While another client keeps the aircraft's queue full, a console's setpoint is `rejected`, where it could have got a slot.
