# Replicating the gateway's journal

## Problem

One machine held the journal. Its loss stopped every command, and its disk's loss left only what the aircraft remembered.
The goal: commands flow within 2 s of the leader's loss (better 0.5 s), none is lost, and three replicas carry 2,000 commands
a second and add at most 10 ms at the median. [raft-library.md](raft-library.md) has the choice of library.

## Design

| Question | Options | Choice |
|---|---|---|
| What is replicated? | The inputs of the aircraft's state machines, which are 10,000 heartbeats a second; or their writes | The writes. Only the leader runs the machines, and a new leader is a restarted gateway. |
| What stops a replaced leader? | A lease, or a fence at the actuators; or the rule that already held a signed command until its commit | That rule. A replaced leader commits nothing. The lease only keeps it from attracting heartbeats. |
| How do aircraft find the leader? | Send to all three; let followers forward; or reply to the replica that last sent | The last. An idle leader of 100 aircraft got 3,000 datagrams a second, and its followers none. |
| How does a follower read? | From its own journal, which can go back; through the leader; or after Raft's read index | The read index. Searches then cost the leader nothing. |
| Where is the log? | Its own file; or a table of the journal | A table. The two can't be stale apart, one backup has both, and applying an entry needs no fsync. |

## A disk that may be stale

Raft trusts a replica's disk. A replica that has forgotten an acknowledgement can help elect a leader that lacks the entry.

| Option | Result |
|---|---|
| Rejoin under a new ID, by a change of membership | Not built: it needs a working majority, so three replicas that restart together never recover. |
| Vote only after catching up from a leader | Not built, for the same reason. |
| Ask the peers first, and support no log that is behind theirs | Chosen: one rule with and without a leader. See `replication/recovery.rs`. |

The rule loses nothing if both peers have caught up since their own start. Otherwise the term jumps to a new epoch, whose leader
imports the aircraft's logs. Since no start trusts a stored vote, votes are not stored, and an election waits for no fsync.
If two disks are lost and the clock is also behind the last epoch's start, the third replica's log can win when it returns.
The other two then merge their commands into it, as the third normally does.

The simulation in `replication/tests.rs` passed 1,000 seeds of each of its two fault mixes. It found one bug: a heartbeat that
was queued before the leader reset its record of a restarted follower carried a commit index beyond that follower's log.
With one rule removed at a time:

| Removed | First failing seed of 200 |
|---|---|
| supporting no log behind the peers' | 0 |
| boot IDs in messages | 1 |
| waiting for the second peer | 4 |
| epochs | 6 |
| the leader's check of a follower's committed entry | 61 |
| withholding the vote in the current term | none, so it has its own test |

## Measurements

`benchmarks/gateway_load.py` on shared virtual machines, MTU 1500, a round trip of at least 2 ms through tunnels that use the
machines' cores. One lane, `hop_delay_us = 3000`, 30% non-repeatable commands, each sent to a random replica.

**Throughput.** A release build; replicas on 8 cores each, and 100 aircraft on 24 machines of 4 cores. The runs alternated. Every
command executed, and every replica showed it. Latency is from submission to acknowledgement, in ms.

| Run | Replicas | 23 a second for 8 s, p50 / p99 | 2,000 a second for 12 s, p50 / p99 |
|---|---|---|---|
| 1 | 3 | 32.6 / 1,922 (it began during the start) | 81 / 1,042 |
| 2 | 1 | 27.6 / 55 | 65 / 292 |
| 3 | 3 | 33.8 / 56 | 85 / 428 |
| 4 | 1 | 28.1 / 57 | 58 / 313 |
| 5 | 3 | 30.1 / 50 | 56 / 805 |
| 6 | 1 | 26.7 / 100 | 75 / 493 |

Replication adds 3 to 6 ms at a low rate. At 2,000 a second the pairs differ by +16, +27 and −20 ms, so the goal of 10 ms is not
shown there. A commit then averaged 9 to 23 ms with either group size, and each run had 5 to 13 stalls above 150 ms. The cause is not found.
Checkpoints of the write-ahead log were the suspect. In the journal's own benchmark at that rate on a shared development machine, `strace` showed one fsync of
the database on the commit path every 2 s, of 5 to 17 ms, and no commit's fsync above 25 ms. That run's p99 was 28 ms, and three untraced runs had
28, 94 and 180 ms. Checkpoints therefore explain the stalls only on a much slower disk, and the virtual machines' disks were not traced.

**Failover.** 30,000 commands an hour, 12 aircraft, machines of 2 cores, 17 faults of which 14 hit the leader. All 1,708 commands
executed. The outage is from a submission until it or a later one is acknowledged; submissions are 0.12 s apart.

| Fault of the leader | Outage, s |
|---|---|
| power loss | 0.40, 0.41, 0.39, 0.28 |
| pause | 0.41, 0.39, 0.38 |
| partition from the replicas and the aircraft | 0.30, 0.31, 0.25 |
| partition from the aircraft only, before [relays](gateway-relays.md) | 1.33 |
| power loss, then an empty disk | 0.34, 0.26 |
| machine destroyed and replaced | 0.32 |

A command that was sent to a silent replica also waited for the load generator's timeout of 1 s. Several of those in a row made gaps of
up to 0.75 s. With two replicas killed, the first request failed after 2.0 s and later ones within 10 ms, and no frame was missed.

## What failed

These runs used the dev profile, replicas on 4 cores, and 100 aircraft on 24 machines of 2 cores.

- With three lanes the machines were overloaded before the first command, and about 90% of the frames were missed. No load run ended.
- With one lane, 200 commands a second had a p50 of 42 ms. At 2,000 it was 220 ms, the p99 was 3.9 s, and at least 50 commands did not
  execute. The gateway's fixed retry timers fired for almost every command, and it sent about 22 datagrams for each. They now follow
  the measured latency. The summary of the run at 1,000 a second was lost.
- Each commit waited for the previous one, which took 6 ms. Up to 8 are now in flight, 2 ms apart. The leader also relayed every
  status ten times a second on the connection that carries the log, and now relays a quarter. Neither gain was measured by itself.
- Wrong guess: that a follower's driver used 40% of a core. `top -H` showed the whole process in its first thread's row.
