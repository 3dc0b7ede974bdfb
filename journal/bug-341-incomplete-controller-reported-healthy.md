# Bug 341: incomplete controller reported healthy

**Found by** a model that tested the core. This bug is **open**, and has a fix left to try. Script: `incomplete_controller_reported_healthy`.

**How it shows.** The gateway and a controller start together on empty disks. The controller is `healthy` while its log is incomplete, so a further loss of disks forgets commands.

**Cause,** by reading. Its refill ends while the gateway is still fetching.
