# Connecting the airframe to sensors and actuators

**Problem.** The airframe is a test fixture, but it runs for every aircraft in every frame, and counts in the CPU figure.
Its neighbors are killed and stopped at arbitrary instructions. The first design was one process for each aircraft, on one
shared page with its sensors and actuators. It took whatever `surfaces` wrote, whenever that was: a 10 s pause of `surfaces`
in a turn rolled the aircraft to 80°. It also tied all sensors and actuators to one machine, which three lanes must not.

## From a lane to its device

The device has to know when an output arrived, even if the lane or the device pauses at any instruction. The options were
compared by counting, not timed.

| Option | Cost for each lane and frame | Defect |
|---|---|---|
| Shared memory, with the time read before the write | nothing | a pause between the two makes a late output look timely |
| A datagram to a device that wakes for it | about 20 µs | the device's own delay makes a timely output late |
| A datagram with the kernel's receive timestamp, read in batches | about 5 µs, and its receive | the timestamp is on the wall clock, and a step between arrival and reading can't be placed |
| Shared memory, with the time read after the write | one clock reading | none found |

We chose the last. A reading after the write is an upper bound of the arrival. If the lane stops before it stores the
reading, the device takes its own, which is one too. A pause can thus cost an output that was on time, but never passes a
late one. The quantities go the other way through two slots and a version, since under a sequence lock a writer that is
stopped mid-write blocks every reader.

## One process for each host

It wakes twice a frame and serves every aircraft. Once a frame would halve the wake-ups, but add up to 10 ms at each of the
three steps from an output to the next sample. The physics steps when the surface takes an output, so it needs no frame
clock of its own.

CPU in µs for each aircraft-frame, from `schedstat`, with 30 aircraft of `gerrow up` on three cores of a busy machine, in
three alternating runs of 8 s. The old build was a release build and the new one a development build.

| | One process for each aircraft | One for the host |
|---|---|---|
| Airframes and devices | 12.6, 13.2, 10.9 | 6.4, 6.7, 7.0 |
| Supervisor, which now also stores the devices' events and had other changes | 6.0, 4.8, 4.7 | 7.4, 7.3, 7.2 |

With 1, 10 and 60 aircraft the process took 133, 180 and 335 µs a frame, so one more aircraft costs 3.4 µs, of which the
checkpoints are 0.4. We had expected more from this change: the old processes were only 3% of that run's total.

## Between hosts

Each tick sends a peer one datagram with all its aircraft's outputs or quantities, up to an Ethernet frame. That socket is
read only at a tick, so more peers add no wake-ups. A datagram counts only if it echoes a recent time of its receiver, which
rejects replays across restarts of either side with no stored counter and no wall clock.

Sensors repeat the last quantities for 2 s. Extrapolating with a copy of the model on each host would give better samples,
but external physics has no copy. The airframe's timeouts run on a clock that stands still during its own stall; on the
host's clock, a stall of 1 s would look like dead external physics and silence the sensors when it ends.

Six aircraft flew on six loopback hosts and an airframe host. Four stops of the airframes for 1.2 s, two of another host's
device process, two of all of another host's processes, and two restarts of the airframe host cost no frame.

## Physics

Cargo releases are a counter. The fuel valve is a level, because two counters lose the order of a cut and a restart that
fall between two steps.

**External physics** use JSON over UDP, with totals and levels in place of increments, so no datagram needs an
acknowledgement. A binary layout would be cheaper, but this path serves a few aircraft, and its users write the other end.

**In the simulator**, advancing the model whenever a sensor reads it would let a sensor with a fast clock change the
flight, and the bit-for-bit test of P1 would fail for a reason outside the protocol. Only actuations advance it; a sensor
extrapolates a private copy.

## The safe output on busy machines

On 30 separate machines, a run had 81 violations of P5, all gaps of 5 to 7 frames. There were three causes.

| Cause | Fix |
|---|---|
| The surface's timer starts at the last output's arrival, so a delay hid a gap. | It also compares frame numbers at each output. |
| A stalled device process dropped accepted outputs older than 5 frames, also for its own airframe, which had stood still with it. | A local surface takes the whole backlog. |
| For a remote surface those outputs must be dropped, or it would move late. It then holds the safe output through two outages, and the checker expected two entries. | The checker follows the exits too, and counts this with the early entries. |

Pausing both controllers for 80 to 180 ms at a time, and independently the device process for 50 to 250 ms, gave 8 such
violations in 12 s on one machine after the first fix, and none in two runs after the second. The surface's epochs have since
replaced the third rule, and the physics no longer gets the backlog ([physics-deadlines.md](physics-deadlines.md)).

## Exact rules and limits

- **between it and other hosts.** authenticated UDP, every 10 ms and at once for a command or a fence; each output until it is acknowledged, at most three times
- The aircraft is held until the first output. The output of frame N shows in the samples of frame N+1 or N+2, or up to two frames later across hosts. While the airframe's host is stalled or down, the physics stands still, commands wait, and the sensors repeat the last quantities for 2 s. A stall doesn't count toward the surface's timeout, unless a majority of the lanes has missed 5 frames too. Afterwards the surface takes up to 2.5 s of outputs that were on time, and the physics gets only the newest, unless its frame ended over 140 ms ago.
