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
