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

## Exact rules and limits

- A process is silent after three missing heartbeats: 0.7 s for a channel, 1.4 s for a controller or `actuator:surfaces`, and 2.8 s for the others. One that stops in order is silent at once. A running process is faulty once most computers have not heard it for 25 s, or it has not heard them. So is a channel or an actuator that hears no controller, an actuator that neither controller hears, and a discrete actuator after about 3 s without a reply from its device. A lane is faulty after 0.6 s without a report from the surface. If no lane gets one, the mode is `safe_state` and there is no `output`. The gateway refreshes statuses every 100 ms. `safe_state_cause` is inferred from the processes' health. An aircraft that has not reported within 10 s of the gateway's start is `unreachable`.
- A gateway that drops or delays datagrams itself (`dropped_datagrams_total`) shows no new silence until 4 s after that. The aircraft keeps its status meanwhile, with growing ages, and after 10 s gets a critical alert that names the gateway's overload. A safe state is shown at once.
- The aircraft counts its missed frames, so a restart of the gateway or of `actuator:surfaces` does not set them back. `missed_frame_count` counts from `missed_since_frame`. A surface that cannot prove its last output, as after a restart of its machine, starts a new counter at its next output, and the outage is then only in the events. Until the aircraft has reported, `missed_frame_count` is null and its metric is absent.
