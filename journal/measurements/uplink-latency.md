# The tail of the uplink latency

## Problem

The target is a p99 of 45 ms from submission to acknowledgement, at 5 commands a second for each aircraft and 2,000 for
the gateway. The protocol alone, in the simulator (40 aircraft, 20 s, 1% loss), gave p99 32.7 ms and p99.9 46.4 ms: up to
20 ms for the frame boundary, and another frame for each command ahead. That leaves about 12 ms for two commits.

## Retry schedule

The gateway resent after 15, 45 and 105 ms. The first resend was wasted on every setpoint that had waited 15 ms for its
frame, and a receipt lost after it cost the command 45 ms. It now asks 5 ms after the binding, and otherwise first resends
after 22 ms. By itself, in the same simulation: p99 30.9 ms, p99.9 40.3 ms.

## Checkpoints

`measure_commit_latency_at_2000_commands_a_second` times a write until it is durable, with random IDs on 400 aircraft.
The disk was shared and an fsync took 1.5 to 4 ms whatever its size, so the figures are noisy. Rows with a range are three
alternating runs, and the others one run.

| Option | p90, ms | p99, ms |
|---|---|---|
| SQLite's checkpoint in the commit, at 1,000 pages | 20 to 26 | 33 to 37 |
| The same at 200 pages | 20 | 50 |
| The same at 10,000 pages | 11 | 38 |
| Pages of 1 KiB | 48 | 133 |
| A thread that checkpoints every 20 ms | 22 | 44 |
| No checkpoint at all: the floor | 14 to 15 | 16 to 20 |
| A thread that checkpoints 16,384 pages in three passes, and the writer the rest | 15 | 19 to 21 |

The wrong guess was that any background checkpoint would do. A frequent one only adds fsyncs to the same disk queue. The
last row is chosen, with another trigger: 2 s and 1,000 pages. That is about as many pages under this load, and keeps a
lightly loaded log from growing for minutes, since an fsync that extends a file costs more.

## The state `bound`

A setpoint's receipt arrives under 1 ms after its binding, and so waited for the binding's fsync and then its own. A
binding now waits up to 5 ms to share a transaction. Its gain by itself is not measured.

## All three on real processes

40 aircraft for 10 s, the dev profile, on cores and a disk that other work saturated. Every command executed, in order.

| Load | p99 before, ms | p99 after, ms |
|---|---|---|
| 200 a second, three seeds | 69, 64, 50 | 73, 51, 63 |
| 200 a second, data in memory | 44 | 40 |
| 1,000 a second | 108 | 95 |
| 1,000 a second, data in memory | 62 | 61 |

The noise exceeds the gain. The one run with idle cores, before the changes, gave 36.5 ms at 200 a second. At 1,000 a
second each of 40 aircraft uses half of its frames, and the wait for the binding alone has a p99 above 50 ms.

**Blocked commands ask for heartbeats.** In one of eight runs with 200 aircraft, a command waited 0.8 s and the checker
reported a P2 violation. The record was lost. The likely cause is that an actuator sends a heartbeat every 0.8 s and a
command is refused after 1 s, so two lost heartbeats after a start cost a command; a test reproduces that. While a command
is blocked, the gateway now asks the missing channels and actuators every 100 ms.
