# On a dense host, the relays and the gateway starve between the frames

With 1,000 aircraft on 32 cores, 19 to 41% of the commands executed, where b92710e had executed 61 to 100%.

**Cause.** The relays, the gateway's driver and the recorder's drain ran at normal priority. With the cores about 80% busy, each relay and the driver ran for 4 to 10% of the time, and waited in a run queue for about 90%.
They need 25% and 48% of a core. The machine had that much idle time, but no single core had. b92710e starved its gateway too, and had no relays.

**Measurements.** The reference scenario with 675 aircraft on 17 cores for 10 s, seeds 2 and 3, in dev builds with the data in memory. Other work ran on those cores at normal and idle priority. The priorities were set from outside.

| Below the frames at real-time priority | Commands executed | Uplink p99, s | Missed of 337,500 | Violations |
|---|---|---|---|---|
| nothing, in b92710e | 135 of 135; 138 of 138 | 2.0; 3.4 | 1,120; 0 | none |
| nothing | 71 of 127; 53 of 128 | 16; 20 | 1,012; 1,302 | P2 and `record` in both |
| the relays | 38 of 117; 110 of 138 | 21; 15 | 439; 2,249 | P2 in both, `record` in one |
| **the relays, the driver and the drain** | 135 of 135; 138 of 138 | 0.25; 0.21 | 1,399; 182 | none |

So the earlier guess, the relays alone, was half of it. With 600 aircraft, giving every thread of the gateway and the supervisor that priority cut the p99 from 0.5 s to 0.04 s, and missed 579 frames instead of 6.

**Fix.** Above 20 aircraft for each core, those threads and the driver's workers get the priority just below the frames. The kernel moves a real-time thread to any core that has nothing more urgent.
Below that density they keep normal priority, so that clients' load can't starve a small machine through the driver.

On the idle machine with the fix, 1,000 aircraft on 32 cores executed 206 of 206 and 191 of 191 commands without a violation, and missed 143 and 400 of 500,000 frames. A frame took 436 µs, against 550 µs on the day of the failure, so those cores were less busy.
An independent test saw a lower rate of commands on a dense core than before the fix in 6 of 7 noisy pairs. That was not traced.

**Cost.** The services take time that the kernel's own threads would have had. The runs above show no clear change in missed frames.

**Left (1010).** Where the frames alone saturate every core, a thread below them gets nothing, and a start accepts that many aircraft. [Its fix](1010-saturated-cores-stop-commands.md) is shedding on one host.

**Tests.** `system-tests/flight/test_dense_host.py` checks the priorities. No test flies this size.
