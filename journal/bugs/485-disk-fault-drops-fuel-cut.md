# Bug 485: a stalled airframe disk dropped a fuel cut between two other commands

**Found by** a model that tested the core.

**How it showed.** The airframe's file system was frozen, and a release, a fuel cut and a setpoint were submitted. The release and the setpoint took effect. The cut was `refused` without a binding.

**Cause.** The release had no receipt, so the gateway [probed](116-two-dead-actuators.md) the valve's device with a request for its mark. That reply waits for a sync, although an effect doesn't. The cut was no longer renewed, and expired with the release.

**Fix.** The valve is not probed. The invariant: no missing reply to a probe ends a fuel cut before its turn.

**Rejected, by reasoning.** Answering a plain read without a sync would not suffice: the outstanding request can be a closure, which must be durable.

**Test.** `p2_fuel_cut_is_not_given_up_before_its_turn…`. Script: `airframe_disk_fault_drops_fuel_cut`.

**Cost.** If the valve's actuator is dead too, a command behind both waits twice: [bug 488](488-second-actuator-answers-only-probes.md). The script's `--second-cut` is [bug 490](490-unsynced-outcome-blocks-actuator.md).
