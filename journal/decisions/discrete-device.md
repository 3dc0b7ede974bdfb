# Where a discrete command commits

**Problem.** The actuator process was the commit point. Stopped between reading its clock and actuating, it released cargo
2.2 s after a time to live of 150 ms, after a later fuel cut, and signed a receipt that said it was on time. It
acknowledged releases that dead physics never saw. After a crash it could only say `unknown`, and a restart of its host
refilled the hold.

## Where the simulated device is

The options were compared by their counterexamples; only the last was built.

| Option | Counterexample |
|---|---|
| On the actuator's host, with its own disk | It accepts a release, and its machine is lost before the airframe hears of it, or just after. The new device can't tell which, so it has to ask the airframe anyway. With external physics the deadline has to be checked again at the airframe, so the first check decides nothing. A cut and a restart, from devices on two machines, can also reach the airframe in the wrong order. |
| The same, with its memory replicated | Two commit points remain, with an atomic commit between them. |
| With the airframe, in one checkpoint with the effects | A stall of that machine delays commands. It would with the others too, since a confirmation needs the effect. |

A real valve is in the world that it changes, and so is this one. The deadline crosses hosts as a time on the device's
clock: each reply carries a reading, which is a lower bound when it arrives, so the converted deadline is never late. The
query that fetches the reading overlaps the actuator's fsync. The device compares the deadline with its clock when the
effect starts, not with a receive timestamp: an effect that a stalled device starts late is late in the physics, however
early the datagram came. A declined actuation costs nothing, since the channels bind the command again.

## Fencing

| Option | Defect |
|---|---|
| The device obeys the boot that asked last | Boots are random, not ordered. An old boot's delayed query takes the device back, and its delayed actuation then executes a command that is already reported as lost. |
| A query closes its sequence number | An actuator could not retry after a lost datagram. |
| A token that each query and each actuation replaces | None found. A delayed query costs one round trip. |

A used token also makes a retransmitted actuation harmless. At first a timeout sent a query in its place, which could
overtake and fence its own actuation.

## How much the device remembers

The first plan was the last execution only. That can't settle this: A expires unseen, B executes, the actuator loses its
disk, and the gateway asks about A, which is below B. The device keeps 64 executions, the gateway's window.

"Not in the list" is proof only if the list is complete, and a device that lost everything looks like a new one. So it
also remembers the boots that have queried it, a command names one boot, and an actuator reports ready only after its
first reply. For any other boot the answer is "unknown".

## Stale disks

A checkpoint goes to the channels' hosts before its effect goes to the physics, and a starting airframe asks them. They
were chosen because an aircraft can't fly without two of them, so waiting for one costs no flight. Replicas are not
acknowledged: that would make commands wait for another machine, and each effect is sent twice to two or three hosts, and
again every second. The sensors' hosts would have needed no further connection, but with one lane they are the airframe's
own host.

## Result

Three aircraft on five loopback hosts took discrete commands for 90 s, with times to live of 0.15 to 10 s, while actuators
were paused and killed, device processes were paused for up to 1 s, and one host at a time was killed and restarted on a
kept, stale, empty or damaged disk. External physics compared each effect with the acknowledged commands, in order.

| Lanes | Faults | Commands | Executed, and effects seen | Late, repeated, reordered or undone | `unknown` | Sessions for each aircraft |
|---|---|---|---|---|---|---|
| 1 | 92 | 6,585 | 6,544 | 0 | 0 | 1 |
| 3 | 87 | 6,500 | 6,439 | 0 | 0 | 1 |

## A single copy

Without replicas, a starting airframe took its own disk for current. From a stale one it answered "not executed" for a
release that the sensors had shown, and the client saw `lost`. An empty replica's reply counted as evidence too.

| Option | Consequence |
|---|---|
| Trust a checkpoint that a clean stop wrote | A backup of a stopped fleet is exactly that. |
| Compare with the actuator's log | It is on the same disk. |
| Never trust a single copy | Safe, but after any restart of the device process, an idle actuator's boot is forgotten, and its next crash leaves `unknown`. |
| Trust it if the supervisor's shared memory has no later revision | Chosen. That memory outlives the process and is on no disk. |

## A kill between the write and the send

The checkpoint and the request to external physics can't be atomic. We write to the page cache, check the deadline again,
send, and then sync. A kill before the send delivered the effect after the restart, past its expiry, as `executed`.

We had assumed that version 1 of the interface can't be asked what it has seen. It can: a request with an old step changes
nothing, and the reply has the model's step. So the first write names the effect's step, and a second write after the send
clears it. A restart that finds the step asks, and holds the physics until the result is synced, since a second kill would
otherwise take the later steps for the effect's. Asking after every restart would save the second write, but a server that
has restarted too can't answer, and each effect in progress would become `unknown`.

## A pause before the send

A pause between the last reading of the clock and the `send` call still made the request late. Only the physics can close that; see
[physics-deadlines.md](physics-deadlines.md).

## One list for three devices

**Problem.** In the campaign `one-machine`, 4 of 50,532 IDs stayed `unknown`. The one that was read was a fuel cut whose actuator was killed before its first binding.

We first blamed the device's list of boots, which a restart of the airframe can clear, and the actuator's disk, which holds nothing. 816 kills of discrete actuators, each soon after a fault of
the gateway or the airframe, gave no such result. The cause was found by reading: the 64 executions are one list for all devices, and did not name their device. An eviction therefore raised each device's
`evicted_through`, up to its latest execution. While an actuator is stopped for 4.5 s, a busy aircraft's other devices can replace the whole list. The first new command after the restart, if it beats the
gateway's next inquiry, then makes every earlier one unknown. An execution whose receipt died with its actuator was evicted outright. A scripted test reproduces the first case, and covers both.

| Option | Defect |
|---|---|
| 64 executions for each device | The checkpoint must fit a page and a datagram of 4,096 bytes. |
| The gateway holds new commands until the old ones are settled | A fuel cut would wait for inquiries, and the evicted execution is still lost. |
| Each device keeps its latest execution | The first new command exposes the one before it. |
| An execution names its device, and each device keeps its last 16 | Chosen. It costs a byte each. A busy device has at least 32. |

The `bool` for a failure became an enum whose first two variants have its encoding, so version 2 of the checkpoint opens unchanged.

## Exact rules and limits

- Each other host with one of the aircraft's channels or lanes keeps a *replica*. A *write quorum* is two of the channels' hosts or two of the lanes', or one if that group has fewer than three besides the airframe's own. A *read quorum* meets every write quorum.
- **A built-in effect.** a write quorum has received it, which takes a round trip. It is taken back at its deadline.
- **The first output with a new setpoint.** the same. It is taken back after 5 frames, and the surface is then safe. Meanwhile a built-in model shows the sensors its steps on a copy, which only records that would be taken back with it can use.
- **A start without the supervisor's memory.** the hosts that have replied could fly the aircraft, and then for proof, or for the others, at most 1.5 s.
- A start is always safe, and in a new epoch. It continues from the same position after SIGTERM, and otherwise 64 steps after its last checkpoint. Any disk may be a restored copy, so only volatile memory proves that a checkpoint is the last. The last column applies to setpoints and built-in effects.
- A replica that replies after the start adds the effects that the airframe lacks, and ends a flight that began without it. The host logs a warning. A damaged file is kept as `checkpoint.damaged-N`. A deleted copy in `/dev/shm` is created again within a second, with a warning.
- With two onboard hosts and no airframe host, the only replica proves nothing, and only the final state of an effect waits for it. A fleet on one host, or with key files of version 1, has no replicas. A stale disk then takes the built-in hold and valve back.
- One case of a lost memory still has an answer. If the actuator has run since before the command was signed, and never passed it on, the command has not executed, and is signed again. So a command that is submitted while its device is down executes when that returns.
