# On a narrow ground link, a burst of setpoints makes a fuel cut expire

**Found by.** An independent test.

**Effect.** At a round trip of 0.6 s, a fuel cut was `refused` behind 8 setpoints at 22 kbit/s, and behind 60 at 88 kbit/s. Behind one command of a dead actuator it took 8 s at 22 kbit/s.

**Cause.** A trace in the simulator shows it. At 22 kbit/s each of the two paths has 1,375 B/s, and a command takes about 370 B towards the aircraft and 410 B back.

- The signing window ignores the link's rate, and a protective command extends it over the whole queue. The gateway's end of the link limits the repetitions of each request, but not their sum.
- While a fuel cut waits, the gateway reads the devices' marks every 160 ms, each time with a new nonce. That takes half of a path, and the replies more.
- The controllers ask for the records that the queue has dropped, and the channels repeat the bindings of a stalled command. Each takes up to two thirds of the way back.

The round trip then reaches 2.5 s, which exceeds the validity, so no renewal arrives in time.

**Tried, and not merged.** Each row adds to the one above. The table has the executed commands, the cut included, and in how many of four seeds the cut executed.

| Change | 4 setpoints, 22 kbit/s | 8, 22 kbit/s | 20, 44 kbit/s | 60, 88 kbit/s |
|---|---|---|---|---|
| none | 2 to 5; 2 | 2 to 4; 0 | 7 to 11; 0 | 14 to 25; 0 |
| After a congestion, only a window of the earliest commands is sent, without copies for the controllers. | 2 to 5; 2 | 2 to 5; 0 | 9 to 10; 0 | 21 to 27; 0 |
| One mark read in each round trip. The uplink counts only the reads that some device has answered. | 5; 4 | 4 to 9; 1 | 12 to 16; 0 | 28 to 32; 0 |
| A congested relay forwards one binding or record request of a process in 1.5 s. | 5; 4 | 6 to 9; 1 | 15 to 17; 0 | 30 to 49; 0 |
| Fewer inquiries, and congestion from a delay of 120 ms. | 5; 4 | 6 to 9; 3 | 13 to 19; 1 | 29 to 40; 0 |

Even the last row loses the cut at both reported triggers, and needs 8.5 s or more where it executes behind 8 setpoints. The congestion shows only after 1.3 s, by which time the burst and its first repetitions have filled both queues for several seconds.
These five rules would also act on a wide link after a stall, which was not measured.

**It is open.** A fix must know the rate before the burst. No rate control suffices alone: 60 setpoints need 18 s of a 22 kbit/s link, so the cut would also have to displace earlier commands.

**Tests.** `test_cut_executes_behind_a_burst_of_setpoints` and `burst_executes_on_a_narrow_link`, both expected failures.
