# Bug 468: a stopped actuator was first shown as partitioned

**Found by** a model that ran the gateway's tests, of which `acknowledgement_and_telemetry_survive_a_gateway_restart` failed. It is a regression of the fix for bug 449.

**How it showed.** In 270 of 400 runs under load, a pause of the cargo actuator raised an alert that called it faulty, not silent. We first suspected a slow disk at the start.

**Cause.** The controllers and the gateway both time it out after 2.8 s, and the controllers count whole intervals. Their reports could arrive while the gateway still took it as running.

**Fix.** Their reports count only while the gateway's last heartbeat of the actuator is under 2 s old.

**Test.** `stopped_actuator_is_never_shown_as_partitioned`.

**Cost.** An actuator that is partitioned only from the controllers shows as healthy for up to 0.8 s after two lost heartbeats in a row.
