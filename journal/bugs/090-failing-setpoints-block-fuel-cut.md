# Setpoints on which the law failed blocked a fuel cut

**Found by** a model that tested the laws and their tools.

**How it showed.** A setpoint on which the law took 30 ms was computed until it expired, with 250 missed frames (`overrunning_setpoint`). Seven on which it panicked were
refused one after another, 1.6 s each (`queued_failing_setpoints`). A fuel cut behind either expired.

**Cause.** An overrun gave neither a report nor a restart, and its late vote counted as a binding. A rejected setpoint held up the next until its version had expired.

**Fix.** A channel reads no clock during a poll, so it now tells the gateway of a setpoint's binding in the next poll, which it asks for at once. If the frame has ended by
then and half a frame has passed, the law has overrun, and there is no binding to report. Two overruns in a row on one setpoint are a failure; one may be a pause. A failure
is reported at once, and two channels' reports count also after a binding.

The gateway then [withdraws](028-release-after-cancellation.md) the setpoint, and the channels go on to the next one without waiting for the expiry. That keeps the
order, because no record carries a setpoint older than its parent's. A non-repeatable command must still wait for the expiry, so a failure also counts as a
[stall](029-crash-loop-blocks-fuel-cut.md) of the surface, which bounds the total. Skipping on a channel's own failure, without the gateway's word, would save a round
trip, but the successor's receipt would end the reports before the gateway had two.

**Tests.** `setpoint_fails_without_a_binding_when_the_law_overruns_with_it_twice_in_a_row`, `withdrawn_command_is_not_bound_and_only_a_setpoint_follows_it_without_a_release`
and `setpoints_on_which_the_law_fails_hold_up_a_fuel_cut_for_2_s_in_total`.

**Cost.** One more poll of each channel in a frame that carries a setpoint, after its vote has left.

**A changed test.** The extra poll redrew the simulator's random numbers, and `one_machine_down_costs_under_10_frames_per_million_and_never_two_in_a_row` missed 2 of
180,000 frames, where it allowed 1. Over seeds 0 to 89 (5.4 million frames) 829db40 misses 17 and this build 8, so the rate has not risen: three seeds were too few to measure it.
The test now runs 15, the same three among them, against the same rate and the same longest run.
