# Bug 182: a retransmission on another link released cargo again after a re-arm

**Found by** a model that tested the fixes of the clients. The first fix of bug 56 missed it.

**Cause.** A sequence number behind the re-arm's counted only on the re-arm's own address, and each link has another.

**Fix.** It counts on any link that is older than the re-arm, and on any link at all if `confirmation` is above 0.

**Test.** `rearm_drops_a_retransmission_from_any_link_and_no_other_action`. Script: `mavlink_retransmission_after_rearm`.
