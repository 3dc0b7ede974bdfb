# Replaying streams made fuel cuts and cancellations fail

An independent test let 2,500 streams replay 20,000 commands. On three cores, MAVLink fuel cuts took 1.0 to 1.1 s or got no acknowledgement (2 of 6), and cancellations took 1 s or got 429 (2 of 6).

**Cause.** The streams' pages shared four readers with the look-ups of commands. They also shared the runtime's two threads, the driver's queue and the connections.

**Fix.**

- Pages have two readers of their own.
- A stream's task, with its encoding, compression and writes, moves to a second runtime with a lower priority.
- At most 64 of the leader's own streams ask its driver at once. A stream that has waited 1 s for a reader ends with the event `unavailable`.
- Beyond the connection limit, 32 connections serve one `POST` or `DELETE` each, or a request that precedes one. An independent test found that `gerrow uplink` needs those too (bug 944).

| 2,500 replays, six trials each, on a loaded machine | Fuel cut | Cancellation |
|---|---|---|
| before | 0.99 s to no answer | 0.93 to 1.08 s |
| without the lower priority | 0.22 to 0.46 s | 0.02 to 0.09 s |
| with it | 0.07 to 0.11 s | 0.003 to 0.04 s |
| before, with an empty history | 0.05 to 0.10 s | 0.03 to 0.07 s |

The first version held one of the 64 permits for the whole page, at any replica, and refused after 1 s. An independent test showed that a follower 400 ms from its leader then ended 72 of 200 new streams (bug 943).

**Cost.** Two more threads. A stream's connection is not reused.

**Tests.** `stream_goes_on_while_the_threads_of_the_commands_are_blocked`, `submission_and_cancellation_are_served_beyond_the_connection_limit`, and the page in `submit_with_replies`, which is read while every look-up's reader is busy.
