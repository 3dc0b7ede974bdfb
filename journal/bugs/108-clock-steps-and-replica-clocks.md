# An actuator acted late after a step of its clock, and replicas misjudged a time to live

**Found by** the simulator and a reading of the code. Neither part has a script on real processes. The statically linked gateway can't be given a wall clock of its own.

## The actuator

**Cause.** A clock that stands still during a pause, as a suspended machine's does, gives no hint. The delivery that has waited in the socket looks current, and the next round of probes can be 8 s away.

**Fix.** A command's first delivery starts a round, unless one has completed within a frame, and the actuation waits for it. It waits at most one frame: a command needs only one controller's link to its actuator, and a round needs
three computers', so a wait without a limit would let a partition block a fuel cut.

**What has no fix.** A step that hides a pause between the round and the device. The device can only compare a deadline with a clock. The same holds for a lane, which can't afford a round in each frame; its late output counts
only if a second lane sends it too.

Take two runs of a lane that has a certified record of frame N, and has made its last check. In one it sends the output at once. In the other its machine stops for three frames, clock included, just before the send. The lane and its
device read the same clocks and datagrams in both until the output has been taken, so they act alike. Taking it is required in the first, or no frame would have an output, and late in the second. A round of probes in each frame would only
move the last check. Only a clock that goes on tells the runs apart, which is why the promise assumes a bounded clock error and the processes use `CLOCK_BOOTTIME`.

**Tests.** `p3_actuator_whose_clock_stood_still_during_a_pause_does_not_execute_the_delivery_that_waited` and `actuator_whose_probes_get_no_reply_still_executes_within_the_window`.

**Cost.** A non-repeatable command takes one round trip on the bus longer, and 10 more datagrams. While a computer is down, it also waits for the round's timeout of 2 ms and two round trips.

## The replicas

**Cause.** A time to live starts on the clock of the replica that the client asked, or of an earlier leader, and the leader judged it by its own.

**Fix.** The replicas exchange their machines' clocks five times a second. One whose clock lies outside both peers' readings by over 10 ms uses the nearer of theirs, so all use the median. Passing ages in place of times covers a
forwarded request, but not a failover or a client's retry at another replica. Following the leader's clock would make a wrong one the group's for good.

**What remains.** A replica that has heard only one peer since its start keeps its own clock, since two clocks have no majority. Readings are uncertain by the delay between the replicas.

**Tests.** `every_replica_takes_the_median_clock` and `delay_or_a_single_peer_moves_no_clock`. They cover the choice, and not the exchange. That was tried once on three replicas of a
build patched to shift its wall clock: with one at -30 s, one at +60 s, or both, all showed the true time within 1 ms, and executed a command with a `ttl_ms` of 1,000.

**Cost.** 10 small messages a second from each replica.

**Expected failure.** `p4_lane_whose_clock_stood_still_during_a_pause_applies_no_late_frame`.
