# A machine with more aircraft than its cores can fly executes no commands

**Found by** an independent stress test of b92710e, with 119 aircraft on three cores. Commands took up to 15 s, or ended as `refused` or `unknown` with every process running.

**Cause.** Frames outrank the gateway, the recorder and the kernel's block worker, so a saturated core gives those nothing. The start accepted 40 aircraft for each core whatever they cost, and one host never suspended any.

**Fix.** Each core suspends the aircraft that don't fit, and their fuel cuts still execute: [core-shedding.md](../decisions/core-shedding.md), which also lists what is left.

**Tests.** `system-tests/flight/test_dense_host.py`. The former expected failure passes, with its workload and limits unchanged.

## More aircraft were suspended than needed (narrowed)

**Found by** the [table of one machine](../measurements/where-the-time-goes-on-one-machine.md). A trace of each core's decisions, with 270 aircraft on four cores, showed five causes.

| Cause | Seen | Fix |
|---|---|---|
| A saturation suspended a sixth every 80 ms, while its backlog drained. | 20 suspended became 41 in 160 ms, and the aircraft then took half of the core. | With known costs it waits 320 ms, and its first step goes to the predicted number. |
| The delay after a failed resumption held all of them, also after a measured overload. | A core stayed 60% busy for 4 s. | It holds only a saturation's first step. |
| One fast interval resumed all that seemed to fit. | 35 suspended became 26, and 37 a second later. | An interval resumes half of them. |
| An interval in which no aircraft flew throughout, as with a stall, gave a cost of zero. | All 26 resumed. | The last known costs stay. |
| An aircraft costs up to four times as much in its first suspended second as later. | 31 suspended became 42. | Those of the last two intervals are not measured. |

**Results.** `benchmarks/measure_overload.py one-host --capacity 96 --duration-s 10` in dev builds. Both builds ran at once on two cores each, which they swapped, on a machine with a load average of 100 to 350. The last two pairs at 1.4 had a fuel cut for all.

| Demand | Build | Missed, % | Aircraft under 1%, % | p99 of commands to those never suspended, s |
|---|---|---|---|---|
| 1.4 | before | 49; 39; 34; 40; 32; 38 | 41; 51; 59; 47; 33; 37 | 0.8; 0.5; 0.2; 0.6; 0.8; 0.9 |
| | after | 44; 35; 35; 37; 29; 32 | 40; 50; 57; 49; 53; 43 | 0.5; 0.5; 0.3; 0.4; 1.3; 1.0 |
| 1.05 | before | 0; 6.2; 1.0; 1.8 | 100; 70; 72; 84 | 1.3; 0.9; 1.8; 1.5 |
| | after | 5.7; 0; 1.7; 0.4 | 66; 100; 54; 89 | 1.4; 0.8; 1.1; 0.4 |

So the gain is small: about four points of missed frames at 1.4, and none that these runs resolve at 1.05. The cuts for all took 1.7 and 1.9 s, against 1.8 and 1.4 s. No run had a violation.
Runs in turn on four cores resolved nothing, since a frame's cost varied between 240 and 440 µs within seconds. The 32 cores were not measured again, and the idle 27% did not show on two or four.

**Cost.** A sudden, large slowdown saturates a core for 320 ms for each sixth instead of 80 ms.

**Left.** A slowdown of 160 ms still suspends a sixth of a full core's aircraft. And a suspended aircraft's setpoint stays `unknown`, since only running lanes can invalidate it. They [cost 129 µs a frame](../decisions/core-shedding.md#design) without sensors, which is 40% of a flying aircraft.

**Tests.** Those that name this bug in `crates/fleet/src/supervisor/core_shedding.rs`. `test_expired_setpoint_of_a_suspended_aircraft_is_refused` is an expected failure.
