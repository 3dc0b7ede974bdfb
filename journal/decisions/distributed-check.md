# One verdict for a run on several hosts

**Problem.** Each host of `gerrow run --hosts` exited with 0 and no report. The user had to copy all directories to one machine, which
is gigabytes for ten minutes of 400 aircraft, and a script that looked only at exit codes saw no violation.

| Option | Assessment |
|---|---|
| The first host fetches everything | Simplest, but its one link and its few cores do all the work while every other machine waits. |
| Stream events to the checking host during the flight | Keeps a dead host's record too, but adds load to the run that is being measured. |
| After the flight, each host fetches and checks a share of the aircraft | Chosen. The time does not grow with the fleet, and only reports reach the coordinator. |

The options were not timed against each other.

**Shares.** A manifest has the whole fleet's placement, so a host fetches each manifest once for its share, and aircraft with the same hosts go into the same share.
Replies are compressed. [Measurements](../measurements/offline-interfaces.md#the-check-between-hosts).

**Dead hosts.** A runner listens from its start and sends a byte each second while a call waits, so a host that still flies is told from a dead or
paused one, and no timeout depends on the size of the record. The first host that answers coordinates. A failed call is repeated until its host has not replied for 10 s. If a host dies during the check,
the coordinator starts again without it. A host that returns after the others have left checks alone, and reports the others as lost.

**The price** is that no machine has the whole record for `explain`. So the coordinator also fetches the aircraft with violations.
