# Bug 501: a controller that lacked old segments was `healthy` until its scrub reached them

**Found by** a model that tested the core, as what was left of [bug 341](341-incomplete-controller-reported-healthy.md).

**How it showed.** In virtual time, a controller restarted without its segments and was `healthy` at once. The other controller and the gateway then lost their disks, and an executed setpoint could not be fetched.

**Cause.** Its heartbeat reported only the records that it knew to be missing.

**Fix.** A record that the scrub has not reached counts as missing.

**Test.** `p2_controller_without_an_old_segment_is_first_healthy_after_its_refill`.

**Cost.** A controller with segments is `starting` for at least 1 s per 1,600 records after its start, which is a warning. It flies and answers fetches meanwhile.
