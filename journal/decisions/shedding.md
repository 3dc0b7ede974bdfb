# Shedding aircraft beyond a host's capacity

## Problem

Above its capacity a host makes every frame late. With the requests' fixes and without shedding, 96 aircraft on six hosts of one machine missed 0% of their frames at a demand of 0.9, 55 to 91% at 1.1 and 99.9% at 1.5.
The *demand* is the CPU time that the processes take when unconfined, over the cores to which `benchmarks/measure_overload.py` then confines them.

## Design

Each supervisor stops its own processes of the aircraft with the highest numbers, with SIGSTOP. A pause is a fault that the protocol already tolerates, so no message changes, and it needs no ground.

| Signal | Assessment |
|---|---|
| The lanes' missed frames alone | Dead peers cause them too. They are one condition: shedding begins at 40%, where it costs no more than it saves. |
| The time for which the processes wait for a core | The second condition. As a measure of headroom it failed: an aircraft's processes share a core, and wait 3 to 4% for each other on an idle machine. The last aircraft resumed after 39 s. |
| The idle time of their cores | Chosen for resuming. Other programs can fill the cores without delaying a frame, so timely frames on full cores also resume some. |

## Results

32 quiet cores, release build without LTO, three alternating runs, over 8 s that begin 4 s after the confinement. This was the second controller, which resumed up to a mean utilization of 0.8.

| Demand | Without: missed | With: missed | With: aircraft under 1% |
|---|---|---|---|
| 0.9 | 0; 0; 0% | 0; 0.3; 0% | 100; 79; 100% |
| 1.1 | 55; 76; 91% | 47; 53; 30% | 11; 19; 17% |
| 1.5 | 99.9% each | 63; 59; 61% | 15; 18; 0% |
| 2.3 | 100% each | 75; 75; 76% | 11; 12; 0% |

All aircraft flew within 2.1 s of the overload's end. The target of half the aircraft under 1% was missed: at a utilization of 0.85 one stall collapsed a core again every few seconds, and the hosts' shares drifted apart.
The third controller held the busiest core between 0.7 and 0.8, which all supervisors of a machine measure alike.
With 92 aircraft, over 12 s that begin 5 s after the confinement:

| Demand | Without: missed | With: missed | With: aircraft under 1% |
|---|---|---|---|
| 0.86 to 0.99 | 3.5; 2.1; 0% | 0; 0; 0.04%, and 0.9; 0.8; 7.3% in the first 5 s | 100% each |
| 1.43 to 1.65 | 99.9; 100; 99.8% | 50; 41; 45% | 15; 0; 0% |

All aircraft flew within 1.1 s of the end. Half of the frames survive, but the aircraft that run still miss over 1%, so that target stays missed. The cause was not traced; the first suspect is the burst of each resumption.

## Exact rules and limits

- **Begin.** For 1 s the median lane of the host has missed 40% of its frames, and the processes have waited for a core 8% of the time.
- **Suspend more.** Frames are still missed, or the busiest core is over 80% busy. A quarter of the aircraft always run.
- **Resume.** The busiest core is under 70% busy. After the overload, all aircraft fly within about 2 s.
- With 92 aircraft on six hosts of one machine, confined by `benchmarks/measure_overload.py` to two thirds of the cores that they need, 41 to 50% of the frames are missed instead of all. Most aircraft that keep running still miss over 1%.
- A host never suspends a discrete actuator, two processes of one kind of an aircraft, or an only lane, so a fleet on one machine sheds nothing. Neither does a host with fewer than four aircraft. It logs each change, records `suspended` events, which a report counts in `counters.suspended_processes`, and reports `hosts[].suspended_aircraft`. `GERROW_SHEDDING=false` turns it off. The simulator does not model it.

## False shedding

The promise check flew 8 aircraft on four cores that were 88% busy. When other hosts were down, a host's lanes missed frames for lack of peers, and its processes waited for a core 8% of the time, as they always did.
So it suspended aircraft, and had not resumed them after 35 s of timely frames, since that needed cores under 70%. It even suspended more above 80%, with no frame missed.

| Change | Reason |
|---|---|
| The processes must wait 25% of the time. | That is 5 ms in each frame, and a frame has four hops. Less can't explain missed frames. On a collapsed core each wake-up waited 7 to 12 ms. |
| Only missed frames suspend more. | The utilization includes other programs. |
| After 8 timely seconds a host resumes a tenth of its aircraft in each interval, whatever its utilization. | It has resumed all within 13 s. This replaces a slow probe. |
| On full cores with waits under 8% it probes at once. | Without that, aircraft flew again only 11 and 13 s after an overload, while builds at idle priority filled the cores. |
| A failed probe doubles that delay, up to 64 s. | Each costs the running aircraft up to a second of frames. |

So a lasting overload now costs the aircraft that run a failed probe every minute. Redundancy that returns was worth more than that target.

The promise check then found a host that stayed suspended for ever. The balancer had moved away the only aircraft that it had kept, so it had no process to measure, and skipped each decision. Such an interval now counts as idle.

The runs on 32 quiet cores were not repeated with these rules. One run of 32 aircraft on a loaded machine, confined to two cores and then to one, missed 31% and 70% of the frames, and no aircraft stayed under 1%.

## Shedding on cores that are not full

With 384 aircraft on 24 four-core machines, 22 hosts suspended aircraft while their cores were 40% idle. Their processes waited because of bursts and stolen time, and the limit was the thread that carries a machine's packets.
The fleet missed 100,351 and 263,500 frames per million, against 95,802 and 57,191 without shedding. So an overload now also needs the processes' cores to be 90% busy on average.

A fleet on one host sheds by other rules: [core-shedding.md](core-shedding.md).
