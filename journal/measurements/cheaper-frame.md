# A cheaper frame

The targets were a third less CPU time and packets on separate machines, and the CPU time of `udp-reference` on one. **Both are missed.** [frame-cost.md](frame-cost.md) has the roofline:
the kernel's part alone is 0.8 of the reference. All runs are release builds without LTO, on a virtual machine with 32 cores.

## Where the time has gone since b92710e

400 aircraft with one lane, in µs for each aircraft-frame, from `schedstat`. The builds alternated, and the host's speed drifts by 10%.

| Processes | b92710e | With declared signals, live changes and sample digests | After the first two changes below |
|---|---|---|---|
| Channels | 176; 162; and 164; 154; 146 | 191; 209 | 188; 181; 178 |
| Sensors | 139; 130; and 130; 124; 118 | 143; 153 | 142; 138; 135 |
| Controllers and lane | 105; 96; and 98; 93; 87 | 103; 111 | 103; 99; 98 |
| Discrete actuators and device process | 19; 17; and 17; 16; 15 | 31; 32 | 20; 19; 19 |
| All | 461; 425; and 428; 405; 384 | 491; 532 | 475; 458; 452 |

The datagrams (19.9) and the frame's wake-ups (8.5) are unchanged. Profiles of two fleets that flew side by side put the remaining difference in user code: 13 µs in the sensors and 26 in the channels.
Only `memmove` grew by over 3 µs. The rest are first touches of data that is spread over more pages: the lists of fields, the history of samples, and records that have room for retained state and telemetry.
Sample digests shortened the datagrams and saved no CPU time.

## Changes

| Change | Gain by itself |
|---|---|
| An idle actuator queries its device in the wake-up of its heartbeat, and not on a timer | 0.37 → 0.19 wake-ups and 12 µs for each aircraft-frame. It learns of a device's restart within 0.8 s instead of 0.5. |
| No call for each byte of a datagram or word of a sample, and one comparison for each pair of samples | These functions had 15% of the simulator's instructions. On real processes the gain is within the noise, since the time is cache misses. |
| The third lane doesn't announce an ordinary record | 2 of 22.5 packets between machines, and 1 of 13.5 wake-ups. On a shared core: 572 to 601 µs against 591 to 660. |
| A controller doesn't repeat a delivery while its peer delivers | 2 local datagrams |

On simulated busy machines, 36 seeds of 38,400 frames missed 2,211 frames before, 2,205 with the third change and 2,257 with the fourth. Without its 16 frames of announcements after a request, the third missed 2,310.

| Not built | Estimate |
|---|---|
| No exchange in an ordinary frame | It saves 27 µs, and at 1% loss the requests for samples cost 15. With hops of 2 ms, a sensor that equivocates would cost a frame. |
| Less traffic between device processes | It is about 400 of a machine's 11,000 packets a second. |
| Each channel's data in adjacent pages | 2 to 3% |

With all four changes, fleets of 200 aircraft that flew side by side took 589 and 577 µs, against 531 and 522 for b92710e. A third pair, on a host that withheld half of the CPU time, took 900 against 768.

## Reading less memory

[frame_cost.py](../../benchmarks/frame_cost.py) flies four builds at once, each with 96 aircraft on 8 cores, and rotates the cores through four rounds. Unlike the rest of this page, these are default release builds, with LTO.
Two fleets of one build differed by 1 to 3% in a round.

| µs for an aircraft-frame | b92710e | Before | With `FieldRules`, also in the sensors | And with the rest |
|---|---|---|---|---|
| Channels | 160 | 186 | 180 | 174 |
| Sensors | 124 | 133 | 129 | 125 |
| Controllers and lane | 94 | 101 | 100 | 96 |
| Relays | | 9 | 9 | 8 |
| Gateway, devices, discrete actuators, runner | 38 | 44 | 44 | 42 |
| **All** | **416** | **473** | **462** | **445** |
| Each round | 443; 419; 398; 401 | 503; 472; 455; 461 | 489; 454; 451; 452 | 483; 447; 408; 441 |
| Wake-ups | 9.1 | 9.2 | 9.2 | 9.1 |

The accessed bits of the page tables showed the cause. In one wake-up, a sensor touched 13 pages of its heap where b92710e touched 7, and a channel 20 instead of 13. A `Field` has its name, unit and variants between its limits, a law held
four lists of them in separate allocations, and each step also walked the declared actions to find that none is a table. `FieldRules` has only the arithmetic, in 32 bytes, and a list of them is inline. A sensor also validated each sample twice.

*The rest* is three changes that were measured only together: tags and digests are encoded by words and not by bytes, the history of samples is one allocation, and a view of shared memory holds its address.
No byte on the wire or on disk has changed.

### Tried, and not kept

The same method with thin LTO and switches in one build, against 518 and 525 µs. These runs included the first 160 frames, in which a channel times its law.

| Change by itself | CPU | Frame p50 | Why not |
|---|---|---|---|
| 2, 4 or 6 aircraft of a core share a phase | −4.7; −6.5; −7.1% | 0.45 → 0.84; 1.6; 2.5 ms | The guess was a fifth, as in the bare pattern. Only the sensors gain much, and the latency grows in proportion. |
| No exchange in an ordinary frame | −6.8% | −8% | The channels would not exchange their inputs, which is the prescribed design. It adds 0.2 wake-ups. |
| No prefetch of the node | −1.8% | | Within the noise. |
| No timers 30 µs early | −2.3% | +6% | Within the noise. |
| The heap in a huge page (two rounds) | −2; −9% | | 2 MiB for each process is 10 GB for 400 aircraft. It bounds what a denser heap can gain. |

**Wrong guess:** that the relays' wake-ups are the largest part. Both together wake 0.06 times for an aircraft-frame, and take 2% of the CPU time. Sending each periodic heartbeat only to the relay whose turn it is would save
0.6 of about 21 datagrams, an estimated 1.5%, and a relay could then no longer stand in for the other with every heartbeat. It was not built.

## 1,000 aircraft, before reading less memory

The target was under 20 missed frames per million, with an uplink p99 under 100 ms. **It is missed.** At 490 to 580 µs a frame the cores are 77 to 90% busy, and the host withheld CPU time in every run.
Each run has 500,000 frames. The last two rows are from a worse hour than the others.

| Build | Missed frames | Uplink p99, s | Violations |
|---|---|---|---|
| b92710e | 6,370 | 10.4 | none |
| Before the larger ring | 10,320; 5,275 | 1.3; 1.4 | The device process's ring overflowed in both. With one lane it held 1.4 s, and it now holds 4 s. |
| With it | no report; 21,373; 15,871 | 11.7; 5.3 | The lanes' rings overflowed in one run, in which only 110 of 202 commands executed. |
| And two cores without aircraft | 113,212; 37,864; 28,080 | 3.5; 1.3; 1.3 | One command executed late (bug 106). |

The last row pins the device process to one of those cores, so that its ticks of 6 ms stall no frame, and leaves the other to the gateway and the recorder, which otherwise get only the time between frames.
That shortened the commands' latency and nearly doubled the missed frames, since the other cores were 7% busier. It was not merged, and is in [reserved-cores.patch](reserved-cores.patch). With three such cores, none of three runs wrote a report, and the cause was not traced.
The frame must become cheaper before any placement helps.

## The final comparison

Commit 4e9d5da3 and b92710e alternated, as default release builds on an otherwise idle 32-core virtual machine. Its host withheld 39 to 236 core-seconds in each pair of runs. A cell has the seeds 7001, 7002 and 7003.

```sh
gerrow run scenarios/reference.toml --aircraft 400 --scale-rates --duration-s 30 --seed SEED --output-directory output
gerrow run scenarios/reference.toml --aircraft 1000 --scale-rates --duration-s 10 --seed SEED --output-directory output
```

| Aircraft | Figure | b92710e | 4e9d5da3 |
|---|---|---|---|
| 400 | Missed of 600,000 frames | 0; 0; 0 | 0; 0; 0 |
| | Violations | 0; 0; 0 | 0; 0; 0 |
| | Commands executed | all 249; 251; 253 | all 249; 251; 253 |
| | CPU for an aircraft-frame, µs | 419; 460; 406 | 496; 471; 456 |
| | Frame p50, µs | 357; 407; 347 | 429; 398; 381 |
| | Uplink p50, ms | 17; 18; 14 | 20; 17; 17 |
| | Uplink p99, ms | 36; 47; 33 | 40; 38; 34 |
| | Datagrams, millions | 14.0; 13.8; 13.7 | 14.1; 14.0; 13.9 |
| 1,000 | Missed of 500,000 frames | 3,268; 204; 146 | 4,559; 5,303; 17,304 |
| | Frames in the safe state | 311; 0; 0 | 2,313; 1,777; 8,072 |
| | Commands executed | 102 of 167; 191 of 191; 214 of 214 | 45 of 206; 78 of 191; 41 of 214 |
| | Uplink p99, s | 10.5; 3.8; 0.9 | 12.6; 11.5; 11.5 |
| | CPU for an aircraft-frame, µs | 499; 443; 460 | 558; 538; 560 |
| | Violations | P2; `record`; none | `record`; P2; P2 |

**At 400 aircraft the CPU time is 12% above that of b92710e at the median**, and the pairs differ by 18, 2 and 12%. The fleets that flew at the same time differed by 7%. In the first run of 1,000 aircraft, the lanes' rings overflowed, and under a fifth of the frames have a latency.

**At 1,000 aircraft the regression remains, and most commands are refused.** The frames take 84 to 88% of the cores. The gateway, the recorder and now the relays run at normal priority in what is left. Only the first two violations of each run were read:
the recorder dropped events, and commands had no reported outcome, or were reported `unknown` or `refused` while all that they needed was up. That the relays' wait for a core causes the refusals is a guess. Real-time priority for them was not tried.

### What is left

A profile of 400 aircraft after "Reading less memory", which took 443 µs. The kernel's part is the remainder, and its split is from the profile before that change.

| µs | Where |
|---|---|
| about 260 | The kernel: 63 in context switches and wake-ups, and the rest in about 21 datagrams and the waits. No other function has over 8. |
| 34 | The first instructions after each wait, the event loop and the prefetch |
| 22 | `memmove`, against 16 in b92710e: records and messages that have room for 32 words of settings, retained state and telemetry |
| about 125 | Decoding, MACs, digests, the law, the recorder and the other processes. No function has over 5. |

The [roofline](frame-cost.md#roofline) for 9 wake-ups and 21 datagrams is 9 × 18 + 21 × 4.6 = 259 µs. A third less than b92710e is 280, which leaves 2 µs for each wake-up's own work. That target needs fewer processes in a frame, or fewer datagrams than the
prescribed exchange has.
