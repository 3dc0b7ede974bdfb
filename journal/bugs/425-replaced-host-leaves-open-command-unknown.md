# Bug 425: a command that was open at an orderly stop stays `unknown` after its actuator's host is replaced (partly fixed)

**Found by** a model that tested the fixes of the operator's tools.

**How it showed.** The fleet stopped with a release open, the airframe's host last. The cargo actuator's host, one of five, was replaced, for which `keygen` requires no move. The release stayed `unknown`. With `move-data` it got its outcome.

**Cause.** Only that host's copy of the checkpoint had `stopped_actuators`, which proves that the actuator's boot ended with the final checkpoint.

**Fix.** The stopping host also sends that copy to the airframe, once, in the existing reply to a read. The airframe adds an actuator to its final checkpoint's `stopped_actuators` if the copy is from its own boot and lists every boot of that actuator that it lists itself.
The invariant: a start denies only what it would have denied with that host's disk. No format changes.

**Tests.** `p2_command_is_denied_after_the_replacement…before_the_airframe` fails without the fix. `p2_stop_of_an_actuator_s_host_proves_nothing_about_a_later_boot…` guards the invariant. Script: `replaced_host_leaves_open_command_unknown`.

**What stays.** The airframe has already stopped, or that datagram is lost. If the actuator's host stops last, there is no fix: the other disks then equal backups from before a further flight in which the same boot of the actuator executed the command.
For the orders in between, the proof would have to go to other replicas, which have no connections to each other. Requiring a move for each replaced actuator's host would block the replacement of a dead machine.

**Expected failure.** `p2_command_is_denied_after_the_replacement_of_an_actuator_s_host_that_stopped_after_the_airframe`.
