# A move over a long ground link causes a safe state

An independent test found it, with no fault: at a round trip of 0.6 or 1.2 s, a drain of a channel and its sensor cost 9 to 28 frames in a row.

**Cause.** The coordinator waited a fixed 0.3 s for the old host to stop, and an exchange takes two round trips. So the hosts installed the version at the same time, in any order.
While the old channel and sensor still reach only some peers, the three channels vote on three sets of samples.

**Fix.** The waits for the old host and for the others add the measured time of the exchanges with the aircraft's hosts.

**Cost.** On such a link the slot is empty for about four round trips, and a moved actuator takes no command meanwhile. Nothing changes on a local link.

**Second fix.** An old host that the gateway can't reach still runs during the fence, which lasted from the gateway's first delivery to its last. Only the two channels that stay must fence it together.
So the host of each passes the version to the other at once, over the onboard network. They then differ for one exchange and one poll of the supervisor, about 20 ms, and the safe state takes five frames.

That costs one more exchange between those hosts for each move of a sensor, and can still cost a frame or two. To miss none, the channels would have to fall back to the samples that two of them share.

**Tests.** `old_host_stops_before_the_others_fence_it_on_a_long_link`, and `test_move_off_a_host_that_only_the_gateway_has_lost_causes_no_safe_state`.
