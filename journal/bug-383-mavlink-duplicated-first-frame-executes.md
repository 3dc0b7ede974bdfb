# Bug 383: mavlink duplicated first frame executes

**Found by** a model that tested MAVLink. This bug is **open**, and has a fix left to try. Script: `mavlink_duplicated_first_frame_executes`.

**How it shows.** The delayed first frame of a rejected MAVLink setpoint arrives twice. It executes, and undoes another client's later one.

**Cause,** by reading. The second copy is taken for a next run's retry.
