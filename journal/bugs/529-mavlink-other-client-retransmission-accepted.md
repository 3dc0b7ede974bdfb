# Bug 529: another client's retransmission gets `ACCEPTED`

**Found by** a model that tested the MAVLink fixes. It is what bug 524 left of a regression from the fix of bug 516, and stays **open** within 10 s. A second station with the same IDs lost its first frame, 20 s after the first station's release.

**Cause.** A marked retransmission with a near sequence number took the first frame's IP address for 60 s.

**Fix.** It does so only within the command's time to live, 10 s.

**Test.** `frame_from_another_ip_address_has_the_first_one_s_only_if_it_can_repeat_it`, whose case at 20 s had expected the opposite. Script: `mavlink_other_client_retransmission_accepted`.

**What stays open** (`--concurrent`). That station sends the same bytes as one client that retransmits from a second interface. Within 10 s both get `ACCEPTED`, and later both get `DENIED`. The action executes once.
