# Bug 486: with one actuator dead, a gateway restart drops the other actuators' open commands (partly fixed)

**Found by** a model that tested the core.

**How it showed.** The cargo actuator was paused, a release and a fuel cut were open, and the single gateway was killed. The cut stayed open for its whole `ttl_ms`, and was `refused`.

**Cause.** A resumption needed all four marks, since a forgotten boot may have let a later command overtake the open one.

**Fix.** A later command overtakes only after a receipt, which the command's own chain shows, or after a gateway has seen the command expire. If the journal's version is still valid in the first frame that the new boot hears, no earlier boot has seen that.
Such a command needs no mark from another actuator, once both controllers' logs are read. The dead actuator's command is then given up after 100 ms, if [a fuel cut waits](495-resumed-setpoint-drops-fuel-cut.md).

**Tests.** `p2_dead_actuator_costs_no_other_command_at_a_restart_of_the_gateway` fails without the fix. Script: `gateway_restart_drops_cut_behind_dead_actuator`, in which the cut takes 2.5 s, with the 1.8 s that a starting gateway waits.

**Changed test.** `command_is_resumed_only_above_every_mark_of_complete_chains` required the refusal for a version that was still valid. It now requires it for an expired one, and the resumption otherwise.

**What has no fix.** The command was not yet signed, or its version has expired: after an outage of about 1.2 s, less the ground round trip. The journal then equals a backup after which an engine restart overtook the cut, and the computers
lost their memory of that. Only the unread device knows, and the resumed cut would undo the restart. `p3_overtaken_command_is_not_resumed_while_only_a_dead_actuator_s_device_remembers_that` has that history.
The fix also doesn't apply while a controller is unread, whose log may have a cancellation. The refusal is true, and a new command executes.

**Expected failure.** `p2_dead_actuator_costs_no_other_command_after_a_gateway_outage_of_2_s`.
