# Judging by lanes and devices

## Problem

The first checker trusted the actuator's own events, and counted a second execution apart when the disks that held the ID
had been lost. It passed flights in which the physics saw 26 IDs execute twice and cargo drop after its expiry. With three
lanes, no single process even knows whether a frame moved the surface.

## Options

| Question | Option | Why or why not |
|---|---|---|
| When is a frame applied? | The airframe records each movement | Its machine is off the frame path and may stall or be lost, which would then count as missed frames. |
| | At the second device's event, in merged order | Hosts are aligned only to a few frames, so two frames with different majorities can swap. |
| | One tally for each frame, judged a second later | Chosen. An event may pass other authors' later frames, but never its own author's, so a real reversal still shows. |
| Parents that no lane applied | Lanes record every chosen record | Three more events a frame, and the checker would trust the lanes about them. |
| | Keep the votes of frames without an output | Chosen. It also lets recomputation continue across a gap in a lane's record: a test that expected 501 outputs not recomputed got 0. |
| When does a setpoint execute? | At a lane's `executed` | That is the claim under test. |
| | When its record becomes an ancestor of an output | Chosen. `executed` and the acknowledgement must match it. |
| An omitted sensor | Any omission of a recorded sample | One lost datagram causes it. |
| | 50 outputs in a row, with no fault on the sensor or its links | Chosen. Shorter runs are only counted. On a real network a channel must also have voted with the sample, since nothing records a partition there. |

## What it found

Removing the excuse for lost disks turned a passing test red: with the gateway, both controllers and the discrete actuators
emptied together, 7 of 73 resubmitted IDs executed again. The device's last sequence number now exposes the lost logs.

## Wrong guesses

The first 150 random seeds with lanes failed 16 times, all through the checker. After these fixes, 300 new seeds failed once,
for a sample that really was 5.2 ms early.

| Guess | What happened | Fix |
|---|---|---|
| A frame that two lanes marked missed is over | The third, 0.3 ms behind, applied it in time, and its votes had been discarded | Counting stops at the first pending tally |
| Past evidence is always at the front of its queue | A forged sample for a future frame hid the samples behind it | Both queues are searched |
| Every new history has a `recovered` event | One on the genesis has none | A majority of restarted lanes allows the genesis |
| Any `recovered` may start a fork | Every lane restart writes one, so ancestry was unchecked exactly where the restart rule matters | Lanes record `history_joined`, and only another history may fork |
| `recovered` names a past record | On 12 hosts it merged before that record's votes, in every run | It is judged with the next record |
| The surface's fifth frame ends after the lanes' | It entered the safe state 1.5 ms before that frame's output | That order is accepted |
| Each `signed` is a new uplink | Renewals broke P5 while two channels were down | Only an ID's first signature counts |
