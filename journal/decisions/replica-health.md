# Replicas with failing disks, and who leads

## Problem

| Fault | What happened |
|---|---|
| The leader's disk filled while the others restarted. | Nobody led for 30 s. A starting replica supports no log behind its peers', and the full one advertised entries that it held only in memory. |
| The leader's fsync took 0.8 s. | It stayed below the limit of 1 s, and commands took 2 to 5 s. |
| A follower's disk hung. | It kept accepting entries, and grew by about 40 MiB for 50,000 commands. |
| A replica restarted behind a partition. | It started an epoch alone, and its term deposed the healthy leader when it returned. |
| A replica was dead, or its disk hung. | Only a count in the metrics showed the first, and nothing showed the second. |

## Decisions

The service judged the disk, where the simulation could not reach it. That moved into the replica's state machine, and each status
carries the verdict. Leadership, memory and the health that operators see now use one measurement.

| Question | Options | Choice |
|---|---|---|
| When does a slow leader resign? | A lower fixed limit; or a comparison with the followers | Three writes of over 100 ms in a row, each four times a follower's slowest of its last three. With a fixed limit, three equally slow disks would rotate for ever. |
| How? | Raft's transfer of leadership; or stepping down | Stepping down, which costs one election timeout. The library drops proposals during a transfer, and after an aborted one the driver would wait for them for ever. |
| What bounds a stalled follower? | A byte limit on appends; or ignoring all of Raft's messages | The second. Each answered heartbeat also queues a write, so a byte limit only slows the growth. |
| How does an idle group notice a disk? | A probe in the storage thread; or an empty entry each second | The entry. It takes the path of a command, and needs no second kind of job. It costs each replica one fsync a second. |
| What keeps a healthy leader? | Ignoring higher terms during the lease; or not creating them | The second: a replica with an ignored term could never rejoin. It starts no epoch while it hears nobody, or while a peer sees commits. |

A replica that restarts and hears only one peer of a working group therefore stays `catching_up` until it hears the other, or the commits stop.

A single gateway has nobody to yield to. It refuses requests once 65,536 changes wait for its disk.

## What failed

- Advertising only synced entries looked sufficient, and the reproduction on real processes passed. The simulation then showed a leader that had
  synced one entry more than its followers just before its disk filled. It can't lead, so nobody could get that entry. A stalled peer with
  the only copy of an entry now counts as absent, which starts an epoch exactly as its death would.
- A leader still advertises unsynced entries. It can commit one later with an acknowledgement that a follower has since forgotten.
- The first bound on memory left out read requests, which each queued a write: 770 in 20 simulated seconds.

The simulation passed 1,000 seeds of each of its two fault mixes, with and without disks that take up to 3 s for an fsync.

## Exact rules and limits

- Only the *leader* talks to the aircraft. Any replica answers any request, and a command is never shown in an older state than some replica has already shown. A follower's telemetry can be 0.4 s older than the leader's, which its ages include. Replicas authenticate each other with their hosts' keys; their traffic is not encrypted. They judge `ttl_ms` by the median of their machines' clocks. One that has heard only one peer since its start uses its own, so keep them synchronized. A round trip between replicas may take up to 400 ms; above 100 ms, the election timeout grows with it.
- **The leader's disk is stalled, or slow and four times slower than a follower's.** It resigns.
- **A replica starts, on whatever disk.** It catches up before answering, and deposes no working leader. If it lacks more than the last 32 MiB of changes, it copies the leader's journal.
- **A replica starts while another is away, or two start together.** They adopt the most advanced log, after waiting 1 s for the third, and catch up from the aircraft. If both are empty, they wait for the third.
