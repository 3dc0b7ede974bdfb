# The replicas' round trip and the ground's added up, and no command executed

**Found by** a model that tested the core.

**How it showed.** With 400 ms between the replicas and 1.3 s to the aircraft, each within its limit, every fuel cut was `refused` after its 10 s (`replica_and_ground_delay_refuse_commands`).

**Cause.** A version is valid for 85 frames from the frame that was reported when it was signed, and is sent only after its commit. So the commit used up validity. A closure did likewise.

**Fix.** When the two delays exceed 1 s together, a leader counts the validity from a frame that is one commit ahead. A starting gateway's wait relies on no sent expiry being more than 85 frames after a reported frame. So the driver holds
those datagrams until their commit has ended *and* that frame has been reported, and the next leader does not send an inherited version earlier either. A wrong estimate of the commit costs time, and no safety.

**Rejected.** A longer validity lengthens each start and the wait behind a dead actuator. Holding the version in the state machine would put it behind the commit of the next renewal. Adding the latency without the hold is safe only
while no commit is faster than the estimate.

**Test.** `version_counts_its_validity_from_the_end_of_a_slow_commit…`. The driver's hold has only the script.

**Cost.** Above that 1 s, a datagram can wait for one more heartbeat, 0.2 s. A new leader resends an inherited version only after its first heartbeats.
