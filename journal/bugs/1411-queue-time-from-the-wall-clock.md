# Bug 1411: a check of P4 took a datagram's time in the queue from the wall clock

**Found by** reading the [change that defers background datagrams](../decisions/triggers.md). It was not seen in flight.

**How it showed.** In a scenario whose wall clocks step back while each datagram waits, the channels voted on a sample that was 8 ms early.

**Cause.** A receiver refuses a sample, a vote or an acceptance whose sender's clock is ahead. For a datagram that had waited, it corrected that comparison by the kernel's receive timestamp, which is on the wall clock.

**Fix.** The checks use only the monotonic clock: a deferred datagram can have arrived at any time since the last poll.

| Receiver | Rule |
|---|---|
| A channel | It reads its background socket 2 ms before each frame, and refuses the next frame's samples that it finds there. |
| A controller | It delivers a record only if one of its votes was read at its arrival. The channels send every vote promptly while only one controller delivers. |
| A paired lane | It doesn't join an acceptance from its queue. It counts that once it has the delivery, or else asks the peer again. |

The timestamp remains only in the estimate of congestion, on which requests depend and no output.

**Rejected.** Discarding the timestamps after a change of the two clocks' difference costs nothing, but keeps the wall clock in the decision. A read before the frame in all seven receivers would cost 7 wake-ups.
The order of a timer and the socket in an `epoll` list would need none, but the previous frame's exchange always precedes the timer.

**Test.** `p4_votes_from_the_queue_are_delivered_only_with_one_that_was_read_on_arrival`, `p4_step_of_the_wall_clock_hides_no_early_sample` and `p4_step_of_the_wall_clock_hides_no_lag_from_a_receiver_whose_trigger_is_lost`.

**Cost.** With three lanes, 3 more wake-ups in a frame: 18.2 in the scripted scenario. Its test now bounds those three separately, and the earlier limit of 16 in all is an expected failure of bug 663. A channel that is stalled from before that read until the frame begins judges its queue as after any pause.
On 12 seeds of `busy-machines` with 12 aircraft, 192 of 144,000 frames were missed, against 208, and the p99 rose from 12.9 to 13.7 ms. On 8 seeds of `machine-down` none of 480,000 was, against 1.
There the running lanes marked about 680 frames that the other two had applied, against about 20.
