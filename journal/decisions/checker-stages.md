# Judging a stream of events

## Problem

A clause about one event needs events of other processes: the votes behind an output, the fault that explains a missed
frame. They may be recorded slightly later, or on a host with another clock. The simulator pushes a billion
aircraft-frames through the checker, so it can't load and sort a record.

## Options

| Option | Why or why not |
|---|---|
| Load, index by frame, then judge | Memory grows with the flight. |
| A ring of slots indexed by frame number | A process with a stepped clock overwrites live slots, and a healthy vote disappears. |
| Store evidence on arrival, and judge each event one second later | Chosen. Each process has its own queue, so a wrong clock harms only its own evidence. |

Only the first option's simplicity is kept, for commands: an ID can return after any number of restarts, so each keeps
an entry until the end. What depends on the faults of the time is computed when the event is judged, so faults older
than five minutes can be dropped.

Checking a simulated reference run from disk took 15.8 s of CPU for 3.6 million aircraft-frames, 4.4 us each, on a busy
machine. The profile puts over half of that in decompressing, decoding and copying events, and about 4% in the law.

## False alarms

The first 300 random simulator seeds gave 18 failures of the checker's clauses, and a later 700 gave 3. The causes that
were traced were in the checker or the testbed:

| Alarm | Cause | Fix |
|---|---|---|
| P2: refused while everything was up | `ttl_ms` was 366 on a link with a 600 ms round trip | The clause needs a TTL that the link can meet |
| P4: a send seconds after the deadline | A trigger paused the controller inside a send, and the event was stamped on resuming | An exception in the checker failed when another pause outlasted the triggered one. It was removed, and the fault wrapper now drops the overdue send |
| P4: 1 to 2 ms late | A drift fault had ended, and its error stayed until the next `Clock` event | A clock reading is distrusted from the fault to the next correction |
| P4: a sample 2 s early | A sensor sampled a frame, jumped back, and sampled the same values again | An early match yields to a later one |
