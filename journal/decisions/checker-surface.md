# Judging by the surface

## Problem

The checker of 7151f6f inferred the surface's moves from the lanes' devices, and judged a reset by the age of its parent. Wherever
inference and surface disagreed, it had gained an excuse. On loopback hosts that were stopped at random for up to 250 and 900 ms,
it passed two flights with 7 and 36 "safe state overruns". The export of one showed the surface at the safe output for 130 ms, and then
jumping back to a law that had never been reset. Judged by the surface, the same records have 7 and 16 violations of P5. So do 3 of 60
simulated seeds of that build.

## Options

| Question | Option | Why or why not |
|---|---|---|
| What is an output? | A majority of the devices | It was 129 of 15,000 frames too many in one flight with stalled hosts. |
| | The surface's `SurfaceMoved` | Chosen. The majority stands in only where the surface's record is absent. |
| A stalled surface records late | Backdate its events | A remote output's arrival is unknown, and one ring must stay in time order. |
| | Delay all judgment by a fixed time | Memory for every flight, and still a bound. |
| | Wait only while an accepted frame has no verdict from the surface | Chosen, for up to 120 s. |
| "Exactly 5 frames" | The frame in `SafeOutput` | The surface computes it from its last output, so it can hardly be wrong. |
| | Also its clock, less the stalls that it records | Chosen: 115 to 125 ms in simulation, and up to 160 ms on real hosts. |
| Old records, and a user's drivers | A second checker | Two copies of the tree of records. |
| | Infer the moves and the bases | Chosen. An inferred setpoint is retracted when a reset shows that the surface never had it. |

## The excuses

| Excuse | Now | Why |
|---|---|---|
| An early safe state on a real network | removed | The surface counts from its own last move. In an old record it then needs a reset. |
| A late entry of a stalled airframe; no entry while it is still safe | removed | The checker waits for its events, and subtracts recorded stalls. |
| Any fault of the airframe or of the lanes' clocks suspends the safe state's clause | only for versions 1 and 2 | The surface's timer is its own. |
| The last outage of a fleet on several hosts | removed | It is judged for as long as the surface's host recorded, less 2 s for the shutdown. |
| A reset is judged from its parent | removed | It needs a safe output before it, and each safe output needs one. |
| An execution is late because its version expired while the gateway was away | removed | P3 counts from the first binding, whatever the gateway does. |
| A new history, or restarted lanes, may drop outputs | only for versions 1 and 2 | Only the surface's own start may, and it forgets a setpoint only with its disk. |
| A setpoint executes in its record's frame, however late a descendant moves the surface | only for versions 1 and 2 | Those builds acknowledged the record. |
| After a gateway lost its disk, any command may execute under a resubmitted ID | removed | It must be one that the client submitted. |
| A clock fault suspends the order of commands | only across actuators | One device orders by sequence number. |
| A resubmitted ID is ordered anew after a lost disk | kept | A command that was never signed left no trace, so its retry is its acceptance. |
| Under `gerrow up`, a command needs no outcome after its gateway restarts | kept | Nothing records what happened to the disk. |
| A lane may repeat frames across a restart under a clock fault | kept | Deadlines rely on bounded clock error. The surface's own order has no such excuse. |
| A refusal for an ID conflict says nothing about the ID's effect | kept | It is about another command. |
| The conditions of the three timing clauses; Byzantine and unrecorded processes | kept | The requirements give the first, and the others leave no evidence. |

## False alarms

| Report | Cause | Fix |
|---|---|---|
| A user's driver answers `Failed` | Its attempt is not recorded. | The delivery stands for it. |
| A host is added | A lane moved without its flight record. The earlier record of a host whose index shifted was also left out. | Both are followed. |
| A setpoint outside the envelope | `run` got a 400 and no outcome, and `sim` had no envelope. | An input error. A refusal counts as right only if the value conflicts with a current or open setpoint. |
| The device process stalls for 4 s | The reader sorted across two blocks: 241 violations. | It reads the block headers first. |
| A clock step hides a pause of 3 s from one of three lanes | It applied a record whose votes the checker had discarded. | A record is judged once. |
| "5 frames were missed without entering the safe state" | By reading: a remote surface that had lost an output counted from an earlier one, or recorded late. | The surface's own moves. Stalled loopback hosts did not reproduce it. |
| "50 outputs in a row left out" a sensor | By reading: a channel on the sensor's own host counted as proof that the sample had crossed the network. | It must be on another host. Starved loopback hosts did not reproduce it. |

## A surface that is killed with its host

A setpoint was reported as executed 23 frames after its binding, and the gateway had rightly refused it. The surface had been stopped before the
setpoint's frame, and its host was killed later. In that gap the lanes' majority stood for a move. The next epoch's base did retract the effect, but its
violation was already in the report. An inferred effect's findings now wait for the end of the record, and go with it.

Reading the code showed the opposite case. A stopped surface that resumes catches up on outputs that were on time, and its events can be lost with
the host. The effect then counts from the first majority after the surface's last event, not from the first one in the gap. Counting those frames as
applied too was rejected: a surface that was killed long before its host would get outputs that it never had.

## Aligning hosts without following frame time

The reader [followed each step of frame time](checks-across-cold-starts.md) on each host. Any host that adopted a step late, early or alone was then
up to an hour from the others. Three of three fleets with overlapping faults had false violations.

| Option | Why or why not |
|---|---|
| Ignore a step that a later one undoes; take the gateway's step from `signed.expiry` | Each covers one of the observed cases, and not a gateway that is cut off during the step. |
| The hosts' wall clocks | The faults that step frame time are faults of those clocks. They only double the weight of an overlap that they confirm. |
| One time axis that never steps | Chosen. A host's clock does not step, so a session needs one distance, taken from the longest run of frame times that it shares with another. |

The checker already judged such an axis, since the simulator and a single host have one. The same records, checked again:

| Fleet | Violations before | After |
|---|---|---|
| Two channels hold a time one hour back for 2.6 s | 7 of P1 | 0 |
| The gateway records a step of +3,600 s 4 ms after an acknowledgement | 1 of P3 | 0 |
| The gateway records a step of -1.41 s 140 ms after one | 21 of P1, 9 of P3 | 0 |

Their counts of frames and commands are unchanged. Periods of one frame time share their shift, so that the hosts' errors in measuring steps don't
add up. A tolerance of 500 ms for that was wrong: a host that had not followed a step of 200 ms pulled the others with it. It is 100 ms.

Sessions on either side of a restart of all hosts share no frame time. The first version joined such groups longest first, and left a short one to fit
between two others. All hosts of a loopback fleet have the same clock, which gives the true alignment. One fleet with 1,536 sessions had:

| Reader | Violations of P1, P3 and P4 | Pairs of sessions over 100 ms wrong | Worst |
|---|---|---|---|
| Follows each step | 40, 19 and 72 | not measured | |
| One axis, longest group first | 0, 14 and 0 | 960 | 5,806 ms |
| One axis, successive groups nearest first | 0, 0 and 0 | 0 | 90 ms |

"The safe output began as late as 479 ms" on starved cores is no false alarm. The device process counted up to a frame at each reading of its clock, and its
timer took one step in a tick of many readings.

## Other reports

"Sampled 5 to 20 ms before the frame began" is the product's. Both times are on one host's clock. With simulated hops of 0.2 to 20 ms and no
fault, a sensor led a lane by up to 8.7 ms. The simulator passes that, because the checker adds the known delay to its tolerance.

One overloaded flight (22 aircraft on one core, 54% missed) reported a late first binding. The probe outranks the fleet, so it does not see
starvation. No excuse was added for it.

## Wrong guesses

- That stopping loopback hosts would move their clocks apart. Between stops a round trip takes 0.1 ms, and the worst lead was 0.15 ms.
- That the simulated surface had a timer. It checked its timeout when some process woke, and by the clock of whichever lane had applied last.
  The clause by the clock failed 4 of 200 seeds for the first reason, and 9 of 6,000 before the second was fixed.
- That 5 frames without a majority always need a new reset. With the devices' events removed from 120 seeds, 4 failed: the last inferred output
  was a reset that the surface had not taken. A fifth showed that a reset's base can be older than the 128 records that are kept.

## Exact rules and limits

- Loss plus corruption is at most 1% and not in bursts, the bus's delay plus jitter is at most 4 ms, and no fsync takes 20 ms.
- The needed processes had no fault, and had 50 frames to recover from one (2 after a pause, 100 after a clock fault). A command also needs what the commands ahead of it need.
- Stalls did not leave too few of them: at all for the first binding, and for 100 ms in total for the other two.
- For a loss or refusal, `ttl_ms` is at least 1 s plus two round trips of the ground link, the client did not cancel, and the commands ahead of it that did execute fit `ttl_ms` at 20 a second. A setpoint was inside the envelope, and the law did not fail on two channels meanwhile.
- A Byzantine process's events prove nothing while its fault lasts, except a sensor's values. A clock fault suspends, for the processes that it affects, the comparisons with the host's clock, the order of commands to different actuators, and frame order across a lane's restart. A lane that lost its record may repeat the frames after a restarted surface's stored one.
- **The airframe's host has a gap.** A majority of the lanes' devices is an output, and the next epoch's base, or a reset's parent, decides which setpoints executed.
- **A user's drivers.** Likewise, from the actuators' own events. A delivery stands for an attempt that failed. The start of the safe output is not judged.
- **Version 2.** A majority of the devices, except while `safe_output` lasts. A new history may drop outputs, and a setpoint executes in its record's frame.
- **Version 1.** The lane's own events. The reset is optional.
- Each run of a host is aligned by the frame times that it shares with the others; one that shares none, by its host's clock or, after a reboot, by its nearest frame time.
- An outcome that a gateway repeats from a journal older than the record is not judged.
- A process's own clock is known to 1 ms. A lane's `clock_jump` restarts the comparison with the host's clock.
