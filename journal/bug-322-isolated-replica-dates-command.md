# Bug 322: isolated replica dates command

**Found by** a model that tested the clients. This bug is **open**, and has a fix left to try. Script: `isolated_replica_dates_command`.

**How it shows.** A replica with a wrong clock restarts while it is cut off from its peers. A command that is dated by it is refused, also a fuel cut.

**Cause,** by reading. `/v1/gateway` gives the machine's own time after its wait for the peers.
