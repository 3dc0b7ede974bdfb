# Bug 400: a delayed MAVLink setpoint undid its sender's later one

**Found by** the model that fixed bugs 380 to 383, with the adapter's simulation. The link delays the only frame of 3100 m past 3300 m. The aircraft ends at 3100 m.

**Cause.** With no equal frame in the log, a sequence number behind a later setpoint's counted only if `confirmation` was above 0.

**Fix.** It also counts if both come from one address, and the link's numbers have not passed 0 since.

**Test.** `setpoint_behind_a_later_one_is_new_only_after_a_wrap`. Script: `mavlink_rejected_setpoint_undoes_later --no-retransmission`.

**Cost.** A new setpoint needs a retry if its number is up to 32 behind the previous one's within 5 s, and the port saw no restart or wrap.
