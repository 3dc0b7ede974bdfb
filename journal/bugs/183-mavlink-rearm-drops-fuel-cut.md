# Bug 183: a re-arm made the gateway drop its sender's next fuel cut

**Found by** a model that tested the fixes of the clients. The fix of bug 56 caused it, for the next run of a program with a fixed port.

**Cause.** Any frame with a sequence number behind a re-arm's was dropped, and each run starts at 0.

**Fix.** Only the repeat of a request from before the re-arm is dropped. A message other than a command with sequence number 0 marks a new
run. A run that starts with that same request, on the same port and within 5 s, can't be told from a delayed duplicate, and is still
ignored.

**Test.** `rearm_drops_a_retransmission_from_any_link_and_no_other_action`. Script: `mavlink_rearm_drops_fuel_cut`.
