# Bug 104: a command stayed unknown once its device had executed 16 to 64 more

**Found by** reading the manual's limits, and the promise check's campaigns.

**Cause.** The device evicts its oldest executions, and then can neither confirm them nor deny anything below them. It also could not prove its memory
current after a kill of several hosts, or without replicas that had acknowledged.

**Fix.** A running actuator repeats its receipts, so one is lost only at a restart. For each of an actuator's last three restarts, the device now
keeps the execution before it, and the gap up to the first one after it. No number of later commands evicts those. Proof of the memory comes with [the
replication](001-release-repeats-after-stale-replica.md), and with `/dev/shm` on every topology.

A command still stays `unknown` if it is not asked about for three further restarts and 16 executions, or if no volatile memory has survived;
[whole-host-restart.md](../decisions/whole-host-restart.md) argues that the second has no fix. The surface keeps 64 setpoints, as before: three lanes read its
reports, and each can sign the outcome.

**Test.** `p2_commands_in_flight_at_a_restart_of_their_actuator_outlive_any_number_of_later_executions`.

**Cost.** Up to 65 bytes for each device in the checkpoint. `largest_checkpoint_fits_its_slot` guards the page.
