# A gateway core without I/O

## Problem

A submission was checked in four files, and the driver read clocks throughout. The harness had its own admission and commit ordering, so no seed ran the
product's. One command for each of 2,500 aircraft executed none (bug 622): commits started only between passes over the fleet, retransmissions lengthened
the passes, and each held datagram scanned the backlog. Wall clocks decided whether `is_new_id` or a stream ID predated a loss (25, 476, 580).

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Who owns the state machines? | The host lends them to each call, with the time and the journal. | The core: the simulator's fault wrappers and the model's shared nodes would need a second path. |
| What bounds the work? | 256 submissions that wait for a commit. Further ones queue by aircraft, and get 429 after 5 s. | A bound on open commands: those of unreachable aircraft would hold it for 120 s. A bound on the commit backlog: a long fetch would starve new commands. |
| When are statuses refreshed? | 32 aircraft at a time; each aircraft every 100 ms up to 1,000 aircraft, and every 400 ms at 4,000. | One pass, for which commits wait. |
| How is an ID proven new? | Its prefix is the journal's ID. | A request field, which a client can refresh between retries. |
| Where is a console tab's highest counter? | In a stored value, in the command's transaction. | A search of the IDs, which grows with the tab's group commands. |
| What does a client's FIN mean? | Its request is no longer held, also behind a follower. | Waiting for a reset, which a TCP relay hides (632). |
| How does telemetry outlast a disk (602)? | Replicas copy the seconds that they lack, and ask their peers on a read until then. | Raft: 128 kB a second at 4,000 aircraft, ahead of commands. |

## What the harness had hidden

- A client-chosen ID waited up to 3 s for a dead actuator of its own aircraft, although the state machine had its proof. The core now leaves that aircraft's gaps to the state machine.
- A poll after each submission made a burst of 800 refusals send 1,735 datagrams to a controller, which mutes its sender at 256. The core now polls once for each queue that it serves.
- Held requests were retried only every 100 ms. The end of a gap, or an outcome, now wakes them.

The harness still has its own storage, since a model checker must clone it, and it runs neither the statuses nor the stored events.

## Bursts

The predecessor of `benchmarks/gateway_scale.py`, dev profile, with three replicas and the mock on 8 cores of a busy machine. Every command executed once.

| Aircraft | Three bursts | Aircraft with a false latched alert, after the first and the last |
|---|---|---|
| 2,500 | 1.96, 1.95, 2.17 s | 0, 0 |
| 4,000 | 8.26, 5.56, 4.43 s | 170, 176 |

Whether the gateway or the mock caused those silences was not determined. In an earlier run, on a busier machine, 4,000 aircraft reached no steady state in 20 s.
A turn then received at most 128 datagrams, fewer than its 8 polls can cause; it now receives 1,024.

## Size

| Driver, handle, inbox, event stream and their successors | Lines | Boolean fields | Time constants |
|---|---|---|---|
| b92710e | 3,099 | 11 | 30 |
| with the core | 4,175 | 3 | 27 |

The expectation of fewer lines was wrong. The fleet-wide admission, the console's order and the refresh schedule are new, and passing the context lengthens most signatures.
