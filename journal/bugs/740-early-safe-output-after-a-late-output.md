# Bug 740: the safe output began one frame after an output

**Found** on separate machines at overload, twice: P5, "the safe output began only 24 ms after the last output".

**Trace.** The surface had moved to frame 368, and four frames were missed. Two lanes applied frame 373, which moved it, but neither learned that. Their record of frame 368 expired in frame 374, and both asked for a new epoch.
A majority's request ends the hold [at once](../decisions/surface-stalls.md#five-more-frames-for-each-stall) if the surface's clock is 100 ms past the last output's deadline. That deadline comes from another host as a lower bound, which is early
by the time that a clock reading has waited in a queue. The record doesn't hold deadlines, so this last step is inferred: no other path times out between two ticks.

**Fix.** A lane's request counts only if the lane has passed the fifth frame after the surface's last output. For a lane that knows that output, this follows from its expiry, so a stall ends as early as before.

**Test.** The second case of `p5_stall_does_not_delay_the_timeout_once_the_lanes_have_no_record_to_continue` fails without it.
