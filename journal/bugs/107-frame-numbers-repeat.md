# Bug 107: frame numbers repeat after a full restart on wall clocks that went back

**Found by** reading the manual's limits. It is **partly fixed**.

**Cause.** When no lane has a flight record, the surface finds the last used frame from its wall clock. It notices a step back only if that leads
before its stored frame.

**Fix.** After a kill, the host's monotonic clock has kept running. The checkpoint holds the wall clock's offset from it, so a step back no longer
shortens the downtime.

**Open: a power loss.** The surface then knows only its last durable write, and the wall time since. "It flew 5 s more, and the clock went back 4 s"
leaves the same disk and clock as "it stopped at once, and restarted after 1 s". To be safe in the first, it must jump to its reservation in both.
That was built and measured in [frame-floor.md](../decisions/frame-floor.md): frame time then stays minutes ahead of right clocks, and frames repeat at a later
loss of the surface's memory with no clock fault at all, in 208 of 300 seeds against 24 of 1,600. A reservation of seconds needs about 100 syncs a
second for the fleet, and fails on a full disk.

**Test.** `p4_killed_surface_passes_its_last_frame_although_the_wall_clock_has_stepped_back`. The open part is the expected failure
`p4_surface_passes_its_last_frame_after_a_power_cut_although_the_wall_clock_has_stepped_back`. It has no script: `--clock-offset-ms` doesn't reach the
device process, and the static executable ignored a preloaded clock.

**Cost.** 9 bytes in the checkpoint.
