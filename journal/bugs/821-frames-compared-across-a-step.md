# `gerrow check` orders effects by their frames across a step of frame time

**Trigger.** All onboard machines restart across a partition, on wall clocks that have gone back. Two channels that can't reach the surface follow their own clock, and a discrete command executes
in a lower frame than one before the restart.

**Effect.** A false violation of P3. The device had executed the commands in order.

**How it was found.** With [820](820-inherited-submission-ranked-last.md) fixed, the same variant of the test failed in 2 of 64 runs: frame 822 followed 862 by 0.6 s, and another frame was an hour early.
As in CI, exactly one later command was named.

**Cause.** Two boots have no common host clock, so the checker compared frames.

**Fix.** A lower frame is not earlier if its aligned time, which never steps, is later by over two frames. Without a step, that can't occur.
Test: `p3_lower_frame_after_a_restart_is_earlier_unless_frame_time_has_stepped_back`.
