# The event loop and its scheduling

## Problem

An aircraft's frame takes about 19 wake-ups of processes whose caches are cold, so the cost is in system calls, context
switches and touched pages. Deadlines must also be precise to well under a millisecond.

All figures are from 40 aircraft under `gerrow up`, pinned to three cores of a 32-core virtual machine with a load average
of 40 to 60 from other work. They are noisy, and only the alternating comparisons mean much. CPU is in µs for each
aircraft-frame, over all processes.

## Waiting

`ppoll` takes a timeout in nanoseconds and needs no further descriptor. The storage thread wakes it with an empty
datagram. After SIGSTOP and SIGCONT the kernel restarts `ppoll` with the timeout that was left before the pause, which
would add up to a frame to each pause, so SIGCONT has a handler that makes the call return. `epoll` and `io_uring` were not
built; [frame-cost.md](../measurements/frame-cost.md) later measured `io_uring` in a benchmark, and cut the wake-ups to 9.

## Batched or plain calls

| Calls | CPU, three alternating runs |
|---|---|
| `recvmmsg` and `sendmmsg` | 786, 766, 765 |
| one call a datagram (`GERROW_PLAIN_CALLS`) | 802, 790, 767 |

Batching saves about 2%, far less than expected. It stays on. `udp-reference` took 382 on as many cores a few minutes
later. The airframe, which wakes once and sends nothing, costs 16; a sensor, which also wakes once and sends three
datagrams, costs 60. The number of datagrams therefore matters more than the number of calls.

## Priorities

| Priorities | CPU, alternating in one run | Times that `surfaces` gets the core in a frame |
|---|---|---|
| sensor > channel > controller > actuator | 888, 700, 764 | 6.1 |
| all equal (`GERROW_EQUAL_PRIORITIES`) | 871, 725, 768 | 1.0 |

With staged priorities each confirmation preempts its sender, but those switches cost nothing measurable. Staged stays the
default, since the order of the stages then doesn't depend on the order of wake-ups.

The airframe first had the lowest priority, and that was wrong. In 1 of 7 cold starts in a row, 11 aircraft of one core had
not flown after 6 s, and two other starts had taken 66 s and 83 s. The record of such an aircraft had a repair request in every frame and no
sample. The explanation that fits: the airframe had not yet run, so there were no samples, so every frame went through
every repair round, and those kept the core too busy for the airframe. It now has the sensors' priority.

The choice of staged priorities was later reversed, because they starve the last stage on a slow core: all onboard
processes now have one priority, and `GERROW_EQUAL_PRIORITIES` is gone ([overload.md](overload.md)).

## Babbling peers

| Option | Verdict |
|---|---|
| a socket for each peer | 24 descriptors to poll and a receive call for each sender |
| dropping after the receive | the babbler has already displaced others in the queue |
| a permanent filter with a rate limit | needs eBPF, and so privileges |
| a classic socket filter, attached only while a source is muted | chosen: costs one comparison a datagram otherwise |

Datagrams are charged from the time at which the queue was last empty, so a backlog after the receiver's own pause is
not a burst.

## Exact rules and limits

- All onboard processes of an aircraft on a machine are pinned to one core of the supervisor's affinity mask. A fleet on several hosts runs at normal priority, and its onboard processes under `SCHED_BATCH`, so that none preempts the threads that carry its datagrams. On one host, a core's aircraft get `SCHED_FIFO` priorities from at most 29 down to 11 in the order of their frames, so an overloaded core loses only its last aircraft's frames. After a stall, a supervisor thread at priority 49 or less raises the unfinished frames above the newer ones for up to 10 ms.
- **A process runs for over 2 ms without waiting.** With real-time priority, within a kernel tick, it drops below all frames until it waits again.
- **datagrams to one process from one peer, or from all unauthenticated senders.** 5,000 a second, in bursts of 256, or 4,096 from a relay — the kernel drops those datagrams for up to 200 ms
- **a stall of the record's disk.** about 8 s — events are dropped and the record marks the gap; no frame waits
- **socket buffers.** 512 KiB, capped by `net.core.rmem_max` — datagrams are lost, as on the network
