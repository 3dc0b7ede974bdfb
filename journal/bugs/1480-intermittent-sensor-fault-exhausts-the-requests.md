# Bug 1480: one intermittently faulty sensor exhausted the budget of requests

**Found by** an independent test that flew single faults beside 8fe79262. It is a regression of [the rules for congestion](../decisions/congestion.md), and no release has it.

**How it showed.** With three lanes, no loss and a round trip of 0.6 ms, one sensor in mode `replay` cost 22 and 28 of 3,000 frames, against 3 and 2. The misses began after about 12 s, so seeds of 20 s hardly showed them.
At hops of 1 to 3 ms an equivocating sensor cost five times as many frames as before, and a dead channel twice as many. No output was wrong.

**Cause.** The budget of requests had been cut to a third, on the assumption that 48 frames of open paths mask any lasting fault. But such a sensor needs repairs also while the paths are open, so the buckets filled.
And the paths opened only after symptoms in two frames in a row, which an intermittent fault often doesn't give.

**Fix.** The budget is that of 8fe79262 again, and a symptom within 4 frames of a covered one opens the paths.

Missed of 24,000 frames in the simulator, with three lanes and 1% loss:

| Fault, and the hop | 8fe79262 | With the bug | Only the budget restored | Fixed |
|---|---|---|---|---|
| `replay`, 0.3 ms | 0 | 769 | 0 | 0 |
| `replay`, 1.5 ms | 49 | 1,136 | 239 | 76 |
| `replay`, 2 ms | 168 | 1,388 | 452 | 203 |
| `equivocate`, 2 ms | 75 | 619 | 29 | 19 |
| a dead channel, 3 ms | 62 | 71 | 26 | 20 |

Six other seeds of the second row gave 72 for 8fe79262 and 54 with the fix. Opening the paths after every symptom gave 32 and 139 for the second and third rows, but more datagrams on busy machines than 8fe79262, so it was not kept.

**Cost.** About a third of the gain under congestion. With 16 seeds of 12 aircraft on `busy_four_cores`:

| `machines.cores` | | 8fe79262 | With the bug | Fixed |
|---|---|---|---|---|
| 0.5 | missed of 96,000 frames | 142 | 147 | 132 |
| | datagrams for a frame, of all processes | 42.6 | 40.4 | 41.3 |
| 0.235, where some seeds collapse | missed of 96,000 frames | 32,182 | 17,774 | 22,978 |
| | datagrams for a frame | 46.1 | 42.8 | 44.4 |

**Test.** The scenario of `replaying_sensor_costs_three_lanes_no_frame_in_a_minute` misses 140 of 6,000 frames without the fix. `intermittent_fault_of_three_lanes_is_masked_from_its_second_symptom` covers the window.

**Longer periods.** A review suspected that a fault in every fifth frame escapes the window. It doesn't cost frames: with hops of 2 ms and 1% loss, a sensor that equivocates in every 3rd, 4th, 5th, 6th, 8th or 12th frame cost 3, 0, 2, 3, 1 and 2 of 12,000.
`sensor_that_needs_a_repair_in_every_fifth_or_sixth_frame_costs_no_frame` keeps that.
