# Bug 524: another client's release got `ACCEPTED`

**Found by** a model that tested the MAVLink fixes. It was a regression from the fix of bug 516. Two machines with pymavlink's default IDs used two replicas.

**Cause.** Every frame of a call at another replica took the first frame's IP address.

**Fix.** It does so only if its `confirmation`, its sequence number and its time fit a copy or a retransmission. Two clients that share their IDs and also fit those equal one client with two links.

**Test.** `frame_from_another_ip_address_has_the_first_one_s_only_if_it_can_repeat_it`. Script: `mavlink_other_client_release_accepted`, also with `--late`.
