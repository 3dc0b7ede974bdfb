# A channel that a change restarts waits for the gateway

The simulator's seed 9107793 found it: a deployment restarted channel 0, the gateway died 2 ms later for 0.94 s, and the channel rejoined after 53 frames (P5).

**Cause.** The coordinator delivers a configuration to the restarted host first. The other hosts drop the new process's datagrams until they have it too.
Without the gateway, a supervisor compared configurations with only one host every 0.5 s, and the simulator did not model even that.

**Fix.** A supervisor that starts a process in a new slot exchanges that aircraft's configuration with all its hosts at once. The simulator models this exchange, and still not the periodic one.

**On real processes**, with the gateway paused for 2.5 s as soon as a deployment stopped a channel, the slowest rejoin took 3, 7, 6, 3, 7 and 32 frames before, and 3, 1, 5, 2, 2 and 4 after.
So the periodic exchange had hidden most of it there, and no real run violated P5.

**Cost.** One more exchange with each host of the aircraft for each step. The exchanges are serial, so a host that doesn't answer delays the later ones by up to 1 s.

**Tests.** The seed is in `.ci/fixed-seeds.txt`; it fails without the announcement. `p5_announcement_reaches_every_near_host_before_the_next_periodic_exchange` covers the supervisor's thread.
