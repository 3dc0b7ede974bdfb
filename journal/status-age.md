# The age of a status

## Problem

A status was a value that the driver overwrote every 100 ms, with ages as of that moment. Four faults followed from that.

| Fault | Shown |
|---|---|
| A replica resumed after 3 s. | Old setpoints with an age of 0.2 s: first the value from before the pause, then the leader's queued messages. |
| A replica's disk was full. | `unreachable` for a flying fleet. The replica had turned its own ignorance into a fact about the aircraft. |
| The whole fleet was lost. | `starting` for 25 s, since each new leader began without knowledge. |
| A lane returned. | The setpoints that it had when it left, since the last report won. |

## Decision

A status is stored with the time at which it was current, and each read computes the ages. Past 2 s, the read waits for up to 1.5 s
if there is a leader, and then gets 503. The metrics omit the aircraft, and MAVLink sends no heartbeat.

| How does a follower learn that time? | Result |
|---|---|
| The time of arrival | The fault: a queue or a pause hides any delay. |
| The leader's wall clock | Not built. The ages would be wrong by the clocks' difference, in either direction. |
| A read index for each request | Not built. It adds a round trip, and proves the journal current, not the status. |
| The leader converts it to the follower's monotonic clock | Chosen. The follower's last status gives a lower bound on that clock, so an age can only be too high, by one delay. |

A leader without a lease publishes nothing. One that was paused for 0.5 s discards its socket's backlog, since a heartbeat's age
starts when it is read; the protocol repeats what matters. Kernel receive timestamps would be exact, but the state machines' time must
not go back.

A new leader inherits the ages, the missed frames and the fact that the aircraft had reported. A record replaces a later one only if the
aircraft's frame time has gone back, as after a cold start. Two replicas can still differ by 0.4 s, and each says so in its ages.
