# Bug 433: one restart or short pause of an actuator cost its command ahead of a fuel cut

**Found by** a model that tested the fixes. No release has it.

**How it showed.** A fuel cut followed a release. At a ground round trip of 0.6 or 0.7 s, one restart of the cargo actuator left the release `refused` in 10 of 10 runs. At 1.2 s, a pause of 0.7 s left it `lost` in 5 of 5.
The cut took longer than before, too: 2.6 s instead of 2.2 s, and 3.0 s instead of 1.9 s (`actuator_restart_loses_command_before_cut`, and with `--pause`).

**Cause.** A fix of bugs [251](251-fuel-cut-waits-on-long-link.md) and [431](431-two-dead-actuators-on-long-link.md) shortened the grace, so that the version for the new boot expired too early. It also postponed the
renewal, so that no version was valid when the pause ended.

**Fix.** That change is reverted. A lost command after one routine fault is worse than a late fuel cut behind a dead actuator. The invariant: until its actuator counts as stalled, a command's next version
reaches the aircraft before the last one expires.

**Tests.** `p2_command_ahead_of_a_fuel_cut_executes_after_one_restart_of_its_actuator…` and `…after_a_short_pause_of_its_actuator…`.

**Cost.** Bug 431 and most of bug 251 are open again. On a longer link a restart still costs the command, as it did before: [bug 436](436-restart-ahead-of-fuel-cut-on-longer-link.md).
