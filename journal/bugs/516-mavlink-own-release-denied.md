# Bug 516: a client with two IP addresses got `DENIED` for its own release

**Found by** a model that tested the clients. It retransmitted to another replica from another network interface.

**Cause.** The command's operator, whose name includes the IP address, was compared with that of each frame.

**Fix.** A copy or a retransmission at another replica takes the address of the call's first frame, in an optional field. A second address at the same replica is still another client.

**Test.** `retransmission_from_another_ip_address_is_the_same_client_s_only_at_another_replica`. Script: `mavlink_own_release_denied_on_second_link`.

**Cost.** Two clients that share their IDs, against the manual, and use different replicas can both get `ACCEPTED` for one execution, as they did from one machine. [Bug 524](524-mavlink-other-client-accepted.md) narrows that.
