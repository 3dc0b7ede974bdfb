# One driver thread and group commit

## Problem

A signed command must be durable before the aircraft sees it, and a state before a client does. Each command causes
about three writes, so 2,000 commands a second are 6,000 writes, and a commit took 0.5 to 5 ms on the development
machine. The same process receives about 10,000 heartbeats a second from 400 aircraft, and its CPU counts toward the
cost of a frame.

## Options

| Option | Result |
|---|---|
| Commit on the driver thread | Not built: a slow fsync would delay the receipts and heartbeats of every aircraft. |
| Deduplicate on the journal thread, then pass the command to the driver | Not built: two fsyncs before the first datagram. |
| Deduplicate on the driver with a read connection, and commit on a second thread | One fsync before the first datagram. Chosen. |

Each batch holds the datagrams and requests that depend on it. A request that waits for a commit is simply handled
again, and then finds its own row. First submissions, resubmissions and concurrent duplicates therefore share one path.

After a pass that received something, the driver sleeps without watching its socket: 0.4 ms with commands in flight,
otherwise for as long as about 100 heartbeats take to arrive, and 10 ms at most.

## Measurements

40 aircraft, the dev profile, on 32 cores with a load average above 50 from other work. These are single noisy runs.

| Load | Outcome | Submission to acknowledgement, p50 / p99 | Driver / journal / API, % of a core |
|---|---|---|---|
| idle, 5 ms sleep | | | 1.9 / 0 / 0 |
| idle, 10 ms sleep | | | 1.2 / 0 / 0 |
| 1,000 a second | all executed | 20 / 40 ms | 33 / 27 / 25 |
| 2,000 a second | all 16,000 executed | 130 / 1,780 ms | 48 / 17 / 30 |

2,000 a second is all that 40 aircraft can execute, one command a frame each, so each missed frame stayed in the queue.

## Failures

- `wait_ms` first woke every waiter of an aircraft on each outcome, and each read the journal again. That is quadratic
  in the queue's length. At 1,000 a second the API threads took 35% of a core, and at 2,000 the load generator lost its
  connection before the end. The outcome is now passed to the waiters in memory.
- A submission whose commit fails is already in the state machine. Left alone, it would go out when the disk recovers,
  after its client was told 503. The driver now cancels it and drops the held datagrams.
- `gerrow token` locked the token file's directory, and so waited forever for the lock of a running `gerrow up`.

## Not tried

The driver makes one `recv` call for each datagram.
