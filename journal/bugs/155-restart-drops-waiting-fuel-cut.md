# One restart of its actuator dropped a waiting fuel cut

**Found by** a model that tested the fixes of commands. It came from [the fix for crash loops](029-crash-loop-blocks-fuel-cut.md).

**How it showed.** A fuel cut waited behind a stalled release, with a setpoint behind it, and the fuel actuator restarted once. The cut was `refused` as unresponsive
(`restarted_valve_loses_queued_fuel_cut`).

**Cause.** A restart began a stall that only an execution ended. A command that is not first can't execute, so it was not renewed, and expired with the one ahead of it.

**Fix.** A restart begins a stall only for the actuator of the first command. While that one is stalled, every other actuator is judged by
[its probe](116-two-dead-actuators.md) alone, so an earlier stall that has passed doesn't count either.

**Test.** `restart_does_not_count_against_a_command_that_waits_for_another_actuator`.

**Cost.** A second actuator that answers probes and still executes nothing adds its own 2 s.
