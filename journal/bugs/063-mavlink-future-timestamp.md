# Bug 63: a fast clock locked a system ID out after a restart

**Found by** a model that tested the clients, and one that tested the documented contracts. Ten fuel cuts from a correct clock got no
acknowledgement.

**Cause.** The journal required a timestamp that no message of a restarted gateway, or of another replica, carried.

**Fix.** When the journal rejects a frame's timestamp, the port advances its own to the stored one and sends a heartbeat, from which the
client catches up.

**Test.** `test_client_catches_up_with_a_timestamp_that_an_earlier_boot_accepted`. Script: `mavlink_future_timestamp`.

**Cost.** The client's first frame is still dropped.
