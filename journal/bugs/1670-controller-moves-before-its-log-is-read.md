# A controller's move discarded the only copy of a record

**Found by** the seeds 9501995 and 9504579, among 5,000. An actuator's history kept a gap for good, so client-chosen IDs got 503 until a waiver.

**Cause.** The gateway restarted on a stale journal, and about 0.1 s later the coordinator moved a controller, which starts with an empty log. The other controller lacked the record: its disk had just been damaged, or the gateway's death had cut off the copy.
The gateway had not yet read the old log.

**Fix.** A step that changes a healthy controller waits while the gateway's fetch makes progress.

**Cost.** That wait. A dead host's processes don't wait.

**Test.** `p2_running_controller_moves_only_after_the_gateway_has_read_its_log`, and both seeds.
