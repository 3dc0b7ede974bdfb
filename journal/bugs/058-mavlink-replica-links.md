# Bug 58: a client on three links got other commands' results

**Found by** a model that tested the clients. MAVSDK sends each frame on every link. 300 valid calls became 900 commands, up to 14 executed
altitudes got `FAILED`, and an invalid one got `ACCEPTED`.

**Cause.** Each replica had its own table, drew its own command ID and sent its own acknowledgement. A `COMMAND_ACK` names only the
`MAV_CMD`, so the surplus ones answered the next call.

**Fix.** The journal holds a log of each sender's last 64 command frames, one for setpoints and one for the rest (mavlink/calls.rs). A
replica adds a frame by compare-and-swap before it acts on it, and that decides whether it is a copy, a retransmission or a new call. A
setpoint's ID is that of the call's first frame. An acknowledgement is claimed in the same log before it is sent, denials included, and only
the replica with the call's latest frame gets the claim. Operations that queue up share a commit. The script now gives 300 commands for 300
valid calls.

**Rejected by reasoning.** An ID from a hash of the frame and a time bucket splits copies at a bucket's edge, and leaves the three
acknowledgements. A read in place of the claim saves a commit, but after a restart nobody knows whether a call was acknowledged, and that is
all that tells MAVSDK's retransmission from its next command. Equal bytes alone are no copy: each run of a script starts at sequence number
0, so an acknowledged frame from an address that is newer than the original is a new call.

**Test.** `call_on_several_links_gets_one_command_and_one_acknowledgement` and
`test_command_on_a_link_to_each_replica_executes_once_and_gets_one_acknowledgement`. Script: `mavlink_replica_links`.

**Cost.** Two more commits for each MAVLink command, one before the submission and one before the acknowledgement; a signed command already
had the first. A replica without a majority no longer denies an invalid command, and a single gateway with a full disk answers no valid one.

**What the first version missed.** We then ran MAVSDK for 60 s on three links with unequal delays and 5 to 10% loss, while replicas were
paused or killed, and again with each fsync delayed by 0.1 s. It gave 4 wrong results in 723 calls, and 9 in 71 on the slow disks.

- A retransmission reached another replica while the claim was being committed, or its owner was paused, and both acknowledged. A claim
  now has a lease of twice the last commit's time and 0.1 s. Others ignore a repeat during it, and a replica that is late claims again.
- A retransmission on the slow link arrived after the next call. Its sequence number lies between the two calls', so it is ignored.
- A restarted replica took the running client for a new program, and had no round trip for it. Only a client that starts at a sequence
  number up to 3 is new, and an unmeasured link to a sender that answers pings counts as 1 s.
- After a lost acknowledgement, MAVSDK's unmarked retransmission executed again. From a client that answers pings, a repeat after a
  pause of 0.4 s and within 2 s of the first frame is now a retransmission.

The tests are `slow_or_paused_replica_and_another_never_both_acknowledge`, `retransmission_that_the_next_call_has_overtaken_is_ignored`,
`copy_from_a_running_client_is_ignored_by_a_port_that_has_just_started` and `replica_that_has_not_measured_its_link_assumes_a_slow_one`.
