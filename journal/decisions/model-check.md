# Bounding deviations in a model check of the real state machines

## Problem

The design's earlier models were abstractions, and treated frames and uplinks separately. A check of the real code has
13 processes, timers in nanoseconds, and tens of datagrams in each frame with a command, so all interleavings of even one
frame are out of reach.

## Options

| Option | Result |
|---|---|
| `stateright` over all interleavings | Not built. Its parallel search needs states that are `Send`, and `OnboardNode` is not, because of the sensor's transducer. It also hashes after every step, where the machines' `Hash` is incomplete (rate limits). |
| An abstract model | Not built. The first bug below is in the arithmetic of a sequence number, which an abstraction would have assumed correct. |
| A bound on deviations from one schedule, with states merged at frame boundaries | Chosen. About 2,000 single deviations in 3 frames with four commands, and 1.6 million schedules with two. |

A deviation is made as strong as one real fault: an isolation loses all of a process's datagrams, and a liar reads the
whole bus. With single losses only, three deviations in two frames never produced competing records.

The machines' `Hash` leaves out the clock and the gateway's view of heartbeats. The model hashes the inputs that
determine them, so that merging loses no behaviour. A test compares the counts of a serial and a parallel search.

## What it found

1. **Two boots of the gateway in one frame had the same fence** (two deviations). The second did not close the first
   one's commands, reported one as `refused`, and it executed. The fence now comes from a frame after the boot's first
   estimate.
2. **An ID can execute twice while a controller's disk still holds it** (a gateway, the actuator and one controller
   restart empty, and the other controller is cut off for over 2 s). Waiting for both controllers would let one dead
   controller block every command, so this is a limit and not a fix. The invariant's exception was widened to exactly this
   case, which is counted apart. It needed a fault longer than the gateway's timeouts, which the first scenarios lacked.

Two counterexamples were the model's own errors. It expected a restoring command to be journaled before its `Signed`
event. It also took the queued row of a resubmission for a disk that holds the ID, when the disks with the first use were
erased 1 ms after that resubmission.

Three of 19 planted bugs survived the first small bounds. `recovery` scripts the restart that a forged confirmation
needs, and `stalls` affords two deviations by having one command and few classes.

A protocol change made the goal `ResetVote` unreachable in `lying-channel` and `lying-controller`. Its schedule isolates
`surfaces` for 6 frames and restarts it, by when the channels have pruned the applied state. A first guess, that the reset
had moved past the end of the schedule, was wrong: 20 frames in place of 10 changed nothing. `surfaces` had begun to
confirm every 16th frame to the channels, which keeps that state, and the frame before the window was such a frame. The
scenarios now start 40 frames later, in the same phase of the heartbeats, and reach the goal again.

`outages` missed `ClosedAfterExpiry` at its large bounds. All 1,517 schedules of two deviations showed only `sent`, `bound` and `executed`: a non-repeatable command needs no frame of its
own, so both commands were over before the window, and no outage ever met a command in flight. An altitude between them, as in the other scenarios, moves the fuel cut into the window.
494 of 3,761 schedules then reach the goal. A wider window would have done the same with several times the schedules.

## Results at the large bounds

No violation at the small bounds, and every goal within them is reached.

At the large bounds, on commit b92710e, no scenario has a violation, and every goal is reached. A state is a
distinct hash at a frame boundary.

| Scenario | N | Schedules | States |
|---|---|---|---|
| `cancellations` | 3 | 339,135 | 1,142,537 |
| `device-restarts` | 2 | 12,724 | 371,292 |
| `devices` | 2 | 283,209 | 910,175 |
| `lanes-interruptions` | 2 | 64,924 | 241,086 |
| `lanes-lying-channel` | 2 | 551,162 | 1,042,744 |
| `lanes-lying-controller` | 2 | 544,079 | 1,042,623 |
| `lanes-recovery` | 2 | 26,424 | 34,640 |
| `lanes-restarts` | 3 | 1,215,774 | 1,680,801 |
| `lanes-surface-restarts` | 2 | 25,171 | 61,986 |
| `lanes-two-certificates` | 3 | 5,890,589 | 1,612,442 |
| `lying-channel` | 2 | 1,633,312 | 2,967,891 |
| `lying-controller` | 2 | 1,498,968 | 2,808,083 |
| `outages` | 3 | 187,996 | 16,359,532 |
| `quorums` | 3 | 1,776,609 | 332,280 |
| `recovery` | 2 | 73,204 | 178,331 |
| `reset` | 2 | 145,057 | 257,772 |
| `restarts` | 3 | 462,659 | 14,350,604 |
| `resubmission` | 2 | 936,254 | 23,479,284 |
| `stalls` | 2 | 9,937 | 372,076 |
| `surface-restarts` | 3 | 120,902 | 969,633 |

`mutations/protocol.toml` names the scenario that catches each planted bug. The others are left to the simulator or a test.
