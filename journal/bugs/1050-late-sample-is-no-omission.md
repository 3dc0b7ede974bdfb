# Bug 1050: `check` reports an omitted sensor after a slow link

**Found by** an independent test of b92710e, which delayed one host by 14 ms.

**Cause.** On a real network, a vote on another host must prove that the sample arrived. Any vote counted, however late.

**Fix.** That vote must be within 4 ms of the frame's start by its channel's clock, which is the bus's documented delay.

**Cost.** On a real network, the clause is not judged in frames in which the channels wait longer, as for another sensor.

**Test.** `p1_sample_that_crossed_a_real_network_late_may_be_left_out`.
