# The surface on real processes

**Problem.** The surface now fences lanes, reports to them and remembers setpoints. That adds a return path and a sync to every setpoint, and must
add no wake-up or sync to an ordinary frame.

## Reports and requests

| Option | Cost |
|---|---|
| A descriptor that wakes the lane | With a second descriptor the lane loses its blocking receive, in every frame. |
| A mailbox in shared memory, which the lane polls every 2 ms while it waits | Chosen. One load in an ordinary wake-up. |

Waiting for ticks would add up to 10 ms at each of three hops. So an empty datagram brings a device process's tick forward: from a lane with a
new setpoint, boot or closure, from a peer that forwards one or a changed report, and from a completed sync. We first woke it for every
request, but a lane sends one in each missed frame, so an overloaded host would have got 1,200 more wake-ups a frame. Ticks are also at least 1 ms apart.

Sequence numbers and frames count from 1970, so a report's 64 executions took 833 bytes, every tenth frame to three hosts. They are sent as differences.

All figures are from a machine with 32 cores and a load of 35 to 100, in alternating runs.

| | Before | After |
|---|---|---|
| Wake-ups in a frame: device process, lane | 2.0, 1.0 | 2.0, 1.0 |
| CPU of the device process with 30 aircraft, µs a frame, development builds | 281, 324, 324 | 389, 430, 453 |
| Uplink p50 in ms, reference scenario with 20 aircraft and 191 commands | 17.4, 15.4, 13.2 | 21.1, 17.1, 18.3 |
| Its p99 | 35.3, 34.9, 30.5 | 52.5, 35.4, 42.9 |
| Setpoints on eight loopback hosts, p50 and maximum of 60, one run | 16.4, 28.0 | 20.9, 33.0 |

The latencies compare a release build of 7151f6f with a development build. One aircraft executed all 1,175 commands of a minute over a 600 ms link.

## Where the memory is written first

A setpoint must not show in the physics or the record, and then be reported as closed after a kill.

| Option | Defect |
|---|---|
| Sync before the surface moves | A slow or full disk stops the flight. |
| Hold all reports until the sync | A lane's restart and the end of a safe state then wait for the disk. Reports say what is durable instead. |
| Write to the page cache first, as for a discrete effect | That call can block every aircraft of the host, at up to 50 setpoints a second for each. |
| Write to the supervisor's shared memory and send to the replicas first, and sync on another thread | Chosen. A single host whose supervisor is killed can't prove its copy current, and says so. |

Queued writes of one aircraft become one, so a slow disk builds no backlog.

**A clean restart on one host** looks exactly like a restored backup, and yet must leave no setpoint `unknown`. A file's change time would tell a copy, but
not a snapshot of the disk. But a checkpoint written at a stop is a complete account of its own epoch and all earlier ones, however old it is, since every start takes
a new epoch. So what is lost is a range of epochs, and after a true restart no command names one of them.

Replicas are not acknowledged. After a kill, the surface takes its memory for current only if a majority of the replicas' hosts has answered.

## Upgrades

With the real builds of 41f8a46 and 7151f6f, on one host and on six, the first output had the acknowledged setpoints. It did not when the same
step went from one lane to three: the old lane's file is then on a host that runs another lane, or none. The gateway restored the values.

Fetching that file would need the old placement, a link to that host, the old lane's key, and a wait at every first start. Flying once with one lane
needs no code: the checkpoint then has the setpoints, and the moved airframe takes its replica. Only the first channel's host is certain to have one,
so an airframe without any checkpoint now waits 10 s for every host, and no longer 200 ms after the first empty reply. That held on six and on ten hosts, with
that host started 2 s after the others.

## A user's drivers

The only example acted inside the call, with no deadline, one token and its memory in RAM. The conformance test judges by a `TestRig` that observes the
effect and cuts the power, since a driver's own replies can't show a late release. It plays the processes directly: a flight would seldom produce a late
or fenced actuation. It can't show that a device stays right when its power fails in the middle of a write.
