# Bug 56: a delayed release executed again after a re-arm

**Found by** a model that tested the clients. A release that waited in a paused follower's socket executed as the next attempt. So did a
signed retransmission that was replayed at another replica.

**Cause.** A request took the attempt that was armed when it was read. A signature's timestamp was stored only for a frame that was not
answered from memory.

**Fix.** A re-arm stores its arrival time. A request that arrived earlier gets no reply, since its client would take one for the new
attempt's. A later retransmission of a call from before the re-arm is rejected, and a frame whose sequence number is just behind its
sender's re-arm is ignored. Every signed command frame raises the stored timestamp. The design is in [bug
58](058-mavlink-replica-links.md).

**Rejected by reasoning.** Comparing the signature's timestamp with the re-arm's time drops the first command of any client that has been
idle. A rule without clocks needs each replica to note when it learned of each re-arm, and drops a release that follows a re-arm at another
replica within the replication delay.

**Test.** `release_that_arrived_before_a_rearm_is_not_the_new_attempt`, `release_that_a_rearm_has_overtaken_is_ignored` and
`timestamp_of_every_signed_frame_is_stored`. Scripts: `mavlink_release_after_rearm`, `mavlink_signed_duplicate`.

**Cost.** The two arrival times can come from different replicas' clocks. For one sender on one socket the sequence number decides without
them; otherwise the rule is only as exact as those clocks agree.
