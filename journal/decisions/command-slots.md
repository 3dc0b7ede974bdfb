# A flood of setpoints in front of a fuel cut

**Problem.** An aircraft executes one setpoint in a frame, and P3 orders commands across actuators. One client that looped setpoints filled
the 256 slots, so a fuel cut got 429 or waited 5 s. The rate limit was also shared, so a faster loop starved the cut before it reached a slot.

| Option | Assessment |
|---|---|
| The cut overtakes the queue | Breaks P3. |
| The cut has the queued setpoints refused, or a later setpoint replaces an earlier one | Breaks P2, since a healthy aircraft refuses nothing. A client also loses a sequence that it meant. |
| Reserved slots alone | The cut is accepted, and still waits 5 s. |
| A quota for each client | Without tokens every client is `loopback`, and two clients fill the queue as well as one. |
| 64 slots, and 429 beyond them | The wait is 1.3 s, but the documented burst of 256 fails. |
| 64 slots, 4 more for each non-repeatable action, and a request waits for a slot before it is accepted | Chosen. |

P3's order is that of acceptance, so a cut may pass a request that is still waiting, and no promise covers that request yet. A burst of 256
is answered later and executes when it did before. Only 64 commands were ever in flight, so the throughput is the same on any link; fewer slots
would lower it on a round trip of 1.4 s. That sets the floor of 1.3 s.

Waits are limited to half the rate at which slots become free. Without that limit a looping client would never get 429, and nobody would learn
of it. A cancelled command keeps its slot: it holds up its successors for up to 1.7 s, so submitting and cancelling would otherwise double the queue.

**What failed.** MAVLink requests waited too at first. A port reads its socket in order, so the queue had only moved into the socket's buffer, in front
of the cut. They are now rejected at once. That still took over 3 s on a disk with commits of 13 ms, since a port commits one command at a time. So a setpoint
that has waited both 250 ms and behind 16 others is rejected without a commit. A flood also filled the port's table of 4,096 transactions, which then ignored the cut; one caller now gets 1,024.

**What it costs.** For an unreachable aircraft the gateway holds 64 commands and not 256. The 65th gets 429 after 5 s.
