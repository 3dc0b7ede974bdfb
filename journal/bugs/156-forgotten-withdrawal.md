# A withdrawal that the journal had lost blocked a fuel cut

**Found by** a model that tested the fixes of commands. It came from [the fix for cancellations](028-release-after-cancellation.md).

**How it showed.** A waiting setpoint was cancelled, and the gateway restarted on a disk without the cancellation. It renewed the setpoint for its whole time to live, and a
fuel cut behind it expired (`forgotten_withdrawal_blocks_fuel_cut`).

**Cause.** The channels remembered the withdrawal. They neither bound the command nor reported it as overdue, so nothing marked it as stalled.

**Fix.** A channel reports a withdrawn command as overdue like any other that doesn't execute. The cancellation thus still holds, and the command is given up within 2 s when another
actuator's waits. Cancelled setpoints are no longer withdrawn, which removed the script's trigger; the fix is for a non-repeatable command, and a setpoint on which the law fails.

**Test.** `withdrawn_command_is_not_bound_and_only_a_setpoint_follows_it_without_a_release`.

**Cost.** None.
