# Requests for what is only late

**Problem.** With three lanes and all of their processes on one core, aircraft missed 65% of their frames at a demand of 0.9. The aim was under 1%.
Shedding handles a host that stays overloaded. This page is about why a core that has room doesn't recover from a stall.

## What feeds the overload

At a demand of 0.92, a real core stayed 99% busy and missed 91% of its frames. Each process then waited 7 to 12 ms for it.

| For an aircraft-frame | Normal | Collapsed |
|---|---|---|
| Datagrams | 33 | 33 |
| Wake-ups | 18 | 14.5 |
| CPU, µs | 873 | 939 |

**Wrong guess:** that requests multiply the datagrams. The leaky bucket bounds them. A model with one first-in, first-out queue and a fixed cost for each wake-up recovered from every stall at 0.9.
It collapsed like the real core once a wake-up cost four times as much after 3 ms without running. In a normal frame a process wakes several times within a millisecond, with warm caches,
and behind a queue every wake-up is cold. The lanes' statuses for repairs and misses add to that: 9.9 a frame instead of 2.5. `tests/scenarios/shared_core.rs` has the model.

## Options

The model has 12 aircraft and one stall of 30 ms. Its cells are the missed frames of the 600 that begin 0.5 s later. The busy machines are `scenarios/busy-machines.toml` in the simulator, with 4 seeds of 24,000 frames.

| Change | Model at 0.8 | At 0.9 | Busy machines | Verdict |
|---|---|---|---|---|
| None | 225 | 442 | 156 | |
| A late lane postpones its first round, as with one lane | 0 | 0 and 326, in two stalls | 161 | Chosen. It removes a special case. |
| A late channel does so too | 0 | 13 | 219 | A channel is late mostly because its own machine stalled. |
| Only a late channel | 216 | 390 | | |
| Only after three late frames | 0 and 55 | 395 | | By then the core has collapsed. |
| The chosen rule, and a sensor that is 3 ms late four times in a row skips frames | 0 at 0.85 | 0 | 161 | It would also skip frames that fit, and real cores showed no gain. |
| No timer for a round that the bucket forbids, and no polling in an expired epoch | 230 | 390 | 141 | No gain. |

A first round that follows the typical arrival time moved the simulator's collapse from 0.35 to 0.32 cores a host, and gave no clear gain on real cores.

## On real cores

Six loopback hosts, with 21 to 30 aircraft on one core for 4 s, which is stalled three times for 8 to 25 ms. Four such runs shared a virtual machine, and a run's estimate of the demand varies by 10%. Missed frames in percent:

| Demand | Before | A late lane postpones |
|---|---|---|
| 0.7 | 26; 17; 4.5 | 0.1; 6.3; 0.1 |
| 0.8 | 0.1; 50; 72 | 37; 61; 22 |
| 0.9 | 41; 92; 19 | 86; 40; 91 |

**So the target is missed by this change alone:** a core recovers up to a demand of about 0.7. Above that, cold caches keep it saturated without any request, and only shedding drains its queue.
